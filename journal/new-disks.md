# A new disk whose twins restart

**Result:** any mix of empty, old and restarted disks becomes sure once all three relays are up, with no operator. [The rule](../docs/protocol/cells.md#a-new-disk-does-not-wait-for-good) is in `relay/twins/new_disks.rs`.

## The problem

A new disk needed two sure twins, and an unsure twin needed two that are not new. Filling 15 TB takes 2 to 15 hours, and one restart in that time left the cell in doubt for good.
No object was deleted then, and no phone's search for its seats was answered. Seed 91000043 of `hostile --cells --kind disks` showed the second: a guardian that had lost its folder sought its seats for eight minutes in vain.

The doubt is real. A and B confirm a save that C misses, A's disk is lost, and B restarts. If B's disk is old, the save is gone, and nothing shows it.

## Options

| Option | Outcome |
| --- | --- |
| Trust the twin that has restarted | A stale answer in the model, in 13 steps. |
| The operator writes a new generation | Safe, but wakes fail until a person acts. |
| The cell raises a generation of its own | One write, but it is a second number beside the layout's. It must cross in greetings, moves and backups, and outlast an old disk. |
| **A write-off: a `Lost` gap in each mailbox** | Chosen as the last resort. It is the rule for one damaged mailbox, applied to all. Gaps already travel with moves and backups. It takes 50 minutes for 3 million mailboxes, and then every guardian's refill. |
| **Levelling** | Chosen to make that rare. The two twins first catch up with each other, which moves only what one of them has missed. The time in which a restart costs a write-off falls from the hours of a refill to one tour. |
| The new relay compares its twins' sums itself | No new message, but it cannot know that they have synced, and in a storm no two sums are ever equal. |

## What the model found

The first levelling only called the disk unsure. The model broke that in 13 steps: a question is checked by C before C has levelled, then B comes back old and checks it too, and the disk is by now fit to rely on both.
A tour that ended before the levelling has the same flaw. So neither a round nor a tour from the time of newness counts with an unsure twin.

Each of the six conditions gives a stale answer when it is left out: the write-off's gap, both twins' word, that they were sure, that they synced, that the word is from this start, and that fresh beginning.
With them all, the four wide runs have 17.7 million states, and no stale answer or cell that cannot heal.

Levelling has a price. If both twins come back old before the new disk is filled, what all three once had is gone unnoticed. That takes a fault of all three disks, and two old ones were never covered.
