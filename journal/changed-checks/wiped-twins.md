# Every wipe of a relay counts as a lost disk

| Check | Was | Is |
| --- | --- | --- |
| The hostile simulator's bound on a relay's bytes | It [allows what twins have brought](two-fillings.md) in a cell that has lost a disk. The storm's move `Relay`, the calm's first wipe and `rot_all` wiped relays without noting that. | Those three note it too, for this bound alone (`Trial::set_relays`). |

The allowance is the same: only bytes past 5/4 that came in a twin's frame, which [the manual allows](../../docs/limits.md#disk). More trials have it, since the calm wipes the relays in over three of ten. [One seed](../bugs/wiped-twins-fill-at-once.md) showed the need.

**Second reader** (a model): looser, but no exemption for one seed. The allowance was meant for every wiped cell, the manual states it, and that seed's trace puts all but 1,409 bytes of the excess in twins' frames.
`set_relays` leaves `put_back` alone, so no other check changes. What phones give still meets the old bound.
After any of those three wipes, even of one relay, a duplicate or a leak during a twin's frame now excuses itself in that cell, up to the cap and for the rest of the trial. Those trials used to catch it.
To mend it, demand that a twin's frame adds no more than the weight of the goods that the relay lacked.
