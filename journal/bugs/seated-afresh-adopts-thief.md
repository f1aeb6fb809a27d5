# Which earlier saves a new seat adopts

Cases: restored-save-never-settles, found by the tester of the core under load (a model) on 6a26ea1, and the known fault of a stolen phone that is
added again while it is still seated.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A phone that was found and added again, with no removal, got a thief's pending saves acknowledged, and kept the thief's queue. | Any new seat for the same phone counted as replacing its own key. | Only one that the old seat proposed does (`has_replaced`). Any other is treated as a removal and an addition: saves since the acceptance are made again, and earlier ones are orphans. |
| A save from before `replace-key` came back with a backup, and stayed pending for good. | Only a seat's first fact adopted anything. | A device signs a base whenever an adopted head is not live without it. |

R11 said "replaces its own key" already, so no rule changed. The tests are in `tests/node/live.rs`.

**Cost.** An honest phone that is seated afresh has its earlier pending saves as orphans, which `orphans --keep` saves again.

**Still open.** A stolen phone that connects while it has its seat sends the thief's saves, and they are acknowledged. No safe fix exists: they are
signed by a current device, exactly as the owner's offline saves are, and those must be acknowledged. Remove the phone before it goes online.
`known_issue_a_stolen_phone_that_connects_with_its_seat_sends_the_thiefs_saves` shows it.
