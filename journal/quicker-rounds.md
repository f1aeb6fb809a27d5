# A round that needs neither the lock nor a pull

**Decision:** phones' threads read a published copy of the twins' state, and a twin whose digest differs replies with its own. There are no shards, and the link keeps its one task.

## The problem

A relay of 1f96463d stopped at about three busy cores, however many it had. One task reads and writes a twin's link, and took the twins' lock for each message, as did every answer. That lock was taken 174,000 times a second.
Receipts that crossed made both twins pull: 1.3 times a save at ease, and 2.7 once the cell was late. So delay bred work.

Earlier trials on 1f96463d, with a site killed and eight cores, in thousands of rounds a second:

| Trial | Three runs |
| --- | --- |
| Unchanged | 21.9, 23.8, 21.5 |
| A thread of its own handles the link's frames | 29.3, 27.6, 29.7 |
| The task yields after 2 ms of work | 27.4, 22.4, 23.6 |
| One lock for many messages | 25.4, 26.4, 24.1 |
| Certainty without the lock | 22.5, 26.1, 24.8 |
| Fewer threads for each link | 22.6, 19.1, 23.6 |

They suggested that thread first, then eight shards, each with its own lock and link, and then a twin that confirms goods whatever its digest.

## What was built

1. **The standing** (`twins/standing.rs`). Whoever lets go of the lock publishes the disk's certainty, the time before which answers are doubted, and the twins' spells and revisions. The next round has a lock of its own, and a frame's replies are taken in one turn.
   A loss must never be gone from the depot and not yet published, so it is taken under the standing's write lock. Damage and moves take the slow path.
2. **`Has`** (`twins/offers.rs`). The offer that a relay lacks is ahead of the twin's reply on the same link. So if the twin replies with its digest, after its sync, the relay mostly has the same by then. That is worth exactly two pulls that both end with `Equal`.
   Otherwise the relay `Insists` with its present digest, and both pull as before. The model is `a_twins_digest_may_be_compared_when_it_comes`. It loses a save if the relay only has *at least* the twin's goods, or if the twin replies before its sync.
3. **A sure pair pulls nothing from a third that catches up.** Its `Differs` always came before the other twin's sync, so nearly every round pulled.

## What each gains by itself

One run each of the benchmark `ceiling`'s load, with a site killed and four cores, on a Xeon whose other cores were compiling. These builds had no link-time optimisation, and no AVX-512.

| | Ceiling, saves a second | Busy cores there | Pulls a save there |
| --- | --- | --- | --- |
| Before | 4,087; 3,672 with other programs on its cores | 3.1 | About 1 |
| The standing | 5,519 | 3.55 | 1.5 |
| And `Has` | 4,618; 5,406 in a second run | 3.5; 3.7 | 0.01 |

**`Has` does not raise the ceiling.** We had guessed that pulls were a sixth of the work, and the profile gives them under 4%. It is kept for real machines, where each small frame wakes a thread, and that is dear. [There](where-the-time-goes.md) pulls fell from 2.2 a save to 0.2, but with other changes beside it.

With a site's return (`load=return rate=3300`), pulls peaked at 14,800 a second before and 6,600 after all three changes, and p99 was 75 and 57 ms. The third was sure after 13 s in both. So one machine does not show the overload that real ones had.

## What was not built

| Option | Why not |
| --- | --- |
| A thread for the link's frames | The task is now 2% of a relay's CPU, so it never has a backlog to read. |
| Eight shards | At the ceiling the twins' lock causes 5% of the context switches, and glibc's allocator caused 58%. Certainty would have had to hold across shards. |
| Sharing out the commit thread | It is 17% busy at 4,500 saves a second, so it would be full at about 26,000. |
| Confirming goods whatever the digest | A relay also shows what it took from a twin, and must learn of a removal before it does. That needs two kinds of round. |
| Remembering the last few digests | It would spare some pulls where three offers cross, and under 0.1 a save are left. |
| A twin that trusts the sender's check of signatures | It would save 11%, but one bad relay could then forge on all three. |

## What went wrong

- `Has` made a hot mailbox's rounds twice as long on slow disks, since a failed comparison costs a sync. The tester of rounds (a model) found it, and a mailbox whose comparison has failed now pulls at once.
- It also changed which slip a relay sees first, and so exposed a pause in a recovery's wait. That test had not been run before the change was merged.
- Taking half of each core away with real-time loops did not reproduce a slow virtual machine. Linux moves the threads, where a withheld virtual core keeps them.
