# Condemn an object, wait, and let any store object

**Problem.** A block-level copy of a store has its original's generation, and sees what the original would after a crash. 0.9.0 had each write leave a stamp, by which a copy noticed a later write.
That left three ways to delete the original's objects: it had written nothing since, `--mark-bucket` had dropped its stamps, or it had written only to another partition.
A copy cannot know that it is one, but the original can speak. So a haul now leaves a warrant, any store that needs the object withdraws it, and the object goes after 7 days.

The stamps went with their file, their SQL, and the put and the delete that they added to each object. So did the two days for which a new marker paused the search for strays.
Tags and owners stay, since relays up to 0.9.0 never object.

## How to count the 7 days

The first design had the store that left the warrant count "its own running". These ways to do that were argued, and the last was built.

| Option | Verdict |
| --- | --- |
| The warrant's date, by the relay's or the bucket's clock | One wrong clock deletes at once. So does a week in which the bucket, or the whole site, was down. |
| A count in memory | A relay that restarts weekly never deletes. The model refutes it. |
| A count in the mailbox's rows | A banned or forgotten mailbox has none. |
| One counter in the bucket, whose value each warrant names | It fails the wrong way. A listing that omits the counter, or a write that lands late, makes a new warrant look old. The model refutes it. |
| Each warrant is renamed daily | A put for each warrant and day, a race with its withdrawal, and a restart loses up to a day. |
| One record of all waits, counted between two listings that show a warrant | Chosen. Any loss, delay or omission makes a wait longer. One put for each patrol. |

All stores share that record, since the original's guarantee needs only that real time has passed with the bucket in reach. Two relays that count at once do not count double:
each adds its own time to what it had read before, and the higher number stands.

My first version counted the time since boot. That counts a suspended machine's sleep, so it is now the monotonic clock. A stopped process still counts, but for one day at most.

## Attacks

| Attack | Outcome |
| --- | --- |
| A warrant is withdrawn and left again | It has a new random number, and so a new wait. Without that number the model fails. |
| A store gets a note of a condemned object, by a restore or from a twin | Each store compares every warrant with its current head daily and at each start, and once more before it deletes. |
| The original's hauls are stuck on failing puts | The patrol has its own thread, and uses no haul's queue. |
| The record rots | It has a hash. |
| The original runs 0.9.0 or earlier | It does not object. Tags protect it from every copy but a block-level one, which deletes after 7 days of running. There 0.9.0's stamps were stronger, if the original had written since. |
| A deleted identity | Its objects go at once, since every copy would follow that commit. |
| The bucket is full | It takes no warrant, so nothing but a deleted identity frees room. The operator must add some. |
| The original is stopped for the whole week | The copy deletes. No rule can tell that from an original that is gone. |

## Checks

`tests/agreement/warrants.rs` holds for an original that is away for up to 6 days, and fails for 7 and for the rule of 0.9.0. `tests/node/wakes/warrants.rs` plays the attacks on the real code.
The cases on real programs move the monotonic clock of running relays. [changed-checks/warrants.md](changed-checks/warrants.md) lists the checks that changed.
