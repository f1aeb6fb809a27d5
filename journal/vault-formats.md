# Each vault format converts to the next

**Decision:** the contents of 0.5.0 become those of 0.6.0, those become 0.7.0's, and only that last step knows today's types. Later releases share today's layout.

## The problem

Each of the three old formats converted straight to today's. So a new field needed a value in three places, and a rule for old vaults could reach only some of them.
One had: a device of 0.7.0 made a fresh challenge after its upgrade, because its proofs name nothing. Those of 0.5.0 and 0.6.0 had no better proofs, and waited up to a day.

| Option | What it gives |
| --- | --- |
| Keep three conversions, and fill new fields by default. | Fewest lines, but nothing notices the one that was forgotten. |
| Store each step. | Up to three writes of the vault, and as many states after a kill. |
| **Chain them in memory.** | The earlier steps never change again. The vault is stored in no format between. It took 38 more lines. |

## Testing

A tester compared each field of the chain with the conversions before it. Only that challenge differs.

Two devices and five guardians of 0.5.0 had a pending save and a half-voted rotation. All seven were killed at the same system call of their first opening, and then had to finish both, keep every seat, and be recoverable.

| From | Killed at | Result |
| --- | --- | --- |
| 0.5.0 | 59 places: syncs, renames, truncations, deletes and ten of the writes | All held. |
| 0.5.0, which then runs again before the next try | 20 places | All held. It either refuses the home, or its save is acknowledged later. |
| 0.6.0 to 0.9.0, in their first wake | 10 places each, of which some came too late to kill | All held. |

`tools/cases/upgrades/kill-amid-first-opening.sh` keeps seven of those places. A power cut, which also drops unsynced writes, was not tried on the real programs.
