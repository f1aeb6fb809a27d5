# Every wipe of a relay counts as a lost disk

| Check | Was | Is |
| --- | --- | --- |
| The hostile simulator's bound on a relay's bytes | It [allows what twins have brought](two-fillings.md) in a cell that has lost a disk. The storm's move `Relay`, the calm's first wipe and `rot_all` wiped relays without noting that. | Those three note it too, for this bound alone (`Trial::set_relays`). |

The allowance is the same: only bytes past 5/4 that came in a twin's frame, which [the manual allows](../../docs/limits.md#disk). More trials have it, since the calm wipes the relays in over three of ten. [One seed](../bugs/wiped-twins-fill-at-once.md) showed the need.
