# A short path for facts and receipts

**Decision:** a calm journal skips the duties that facts and receipts cannot give work, and checks keep their decoded keys.
Each phone keeps its own thread, and the program keeps the system's allocator.
**The aim was half of 0.7.0's CPU for a fact, and it was missed by far.** [figures.md](../docs/figures.md#the-main-benchmark) has the result.

## The problem

A fact in `fleet bench` made 9.5 passes over all the duties and 69 switches between threads. The guess was that those two were most of the gap
to a bare program, which plays the same script for a fifth of the CPU. A profile with frame pointers, before the [vault's log](vault-log.md), said otherwise:

| Work | Share of all CPU |
| --- | --- |
| Relays | 29% |
| Phones' commits | 23% |
| The hosts' network thread, with handshakes and the harness | 10% |
| Taking frames. Signatures are under half of it. | 8% |
| The duties. Signing and indexing are a third of it. | 6% |
| Opening and closing a phone | 5% |
| Phones' allocator | 4% |
| Threshold signatures | 3% |
| Saving, sending, waking the node's thread, and the rest | 12% |

A trace showed little to leave out. For each fact, phones flush 6.3 times, write their vaults 2.3 times, send 4.3 frames, take 3.0, and open 0.47 times.
Nearly each of those is a save, a receipt or a wake of the script. With all files in memory, so that syncs are free, 0.7.0 gains only a third.

## Calm journals

A journal is **calm** once the phone has fetched, has done all its duties, and finds nothing open: no proposal, request, wait, repair or owed closing.
It stays so while only facts, receipts and peers' answers arrive. A pass then skips the duties that depend only on the roster and on other statements.
A skipped duty can delay a step and never allow one, since each duty still checks its own conditions when it runs.

Debug builds run the skipped duties anyway, and panic if one changes anything. The duties stay one list in one order. A second, short list would have had to be kept in step with it.

The first version also skipped a device's notes of its wards. All node tests passed, and the hostile simulator panicked in about one seed of a hundred.
Those notes depend on other journals' records, and on a write that may be refused. Now each is looked at again whenever its record has changed, and until it is written.

## What each change gave

Runs are side by side with 40 to 100 identities, on a shared machine. Two copies of one build differed by up to 4%, so the small gains are shares of profiles.

| Change | Result | Kept |
| --- | --- | --- |
| Calm journals | About 1% by the profile. Two passes of each wake are still whole, and so is each while an agreement is open. | Yes |
| Decoded keys | 0.7% by the profile. Phones in one process share them, which flatters this. | Yes |
| Signing each proof once, and hashing short values without an allocation | Too small to measure | Yes |
| [Shared threads](shared-threads.patch): a phone takes each turn on the thread that worked last | −2% on a quiet machine, and +1 to +6% on an overloaded one. Hosts took 13 to 32% more memory. | No |
| mimalloc 3 | +8%, with four to seven times the memory. Without huge pages, +1%. | No |
| A larger cache for each thread in glibc's allocator | About −7% | No |
| Optimising for size | −13% | No |
| All processes on six cores | About +8%. It is no change to the product. | No |

Shared threads were meant to keep the code in one core's caches. They saved 1% in starting threads. But the allocator took 2% more and waking threads 1%,
probably because a phone's memory then moves between threads and cores. An early run showed +10% for them and calm journals together, and no later run repeated it.

## What was not built

| Idea | At most | Why not |
| --- | --- | --- |
| Loading no journal whose digest is unchanged | 1 to 2% | Loading takes 0.2%. The first question carries the journal's tips, so leaving them out costs a round trip whenever there is news. Opening is mostly the reading of the store's log and the vault. |
| Sockets on the node's thread | 2% | A slow sync would stop the pings. |
| Sending to the second mailbox once a second | 9%, estimated | All members would have to listen to the same mailbox. A wake that ends when it is idle gains nothing, so the gain would be this benchmark's alone. |
| Running the harness's steps on whichever thread wakes them | 2.5%, estimated | It is no change to the product. |
| Profile-guided optimisation | Not measured | It suits a flat profile, but `cargo build --release` would not have it. |

Twice the figure needs fewer frames and commits for each fact, and so a change of rules.
