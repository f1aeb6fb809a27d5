# A short path for facts and receipts

**Decision:** a calm journal skips the duties that facts and receipts cannot give work. A lone relay passes runs on before its sync, and
a woken guardian first gives the receipts that a device waits for. Each phone keeps its own thread, and no news waits longer than it did.

**The aim was half of 0.7.0's CPU for a fact, and it was missed by far.** `docs/figures.md` of 0.9.0 has the result.
The first verdict was that a change of rules would close the gap, with fewer frames and commits. That was wrong: [such changes](#changes-of-rules-that-lost) gain 1 to 6% each.
All of the core's logic, on phones and relays, is 23% of the CPU and some of the allocator's 10%. If both were free, the figure would rise by half.
The rest is the kernel (33%), cryptography (14%), and the stores, TLS and runtime (20%).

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

With all files in memory, so that syncs are free, 0.7.0 gains only a third.

## Calm journals

A journal is **calm** once the phone has fetched, has done all its duties, and finds nothing open: no proposal, request, wait, repair or owed closing.
It stays so while only facts, receipts and peers' answers arrive. A pass then skips the duties that depend only on the roster and on other statements.
A skipped duty can delay a step and never allow one, since each duty still checks its own conditions when it runs.

Debug builds run the skipped duties anyway, and panic if one changes anything. The duties stay one list in one order. A second, short list would have had to be kept in step with it.

The first version also skipped a device's notes of its wards. All node tests passed, and the hostile simulator panicked in about one seed of a hundred.
Those notes depend on other journals' records, and on a write that may be refused. Now each is looked at again whenever its record has changed, and until it is written.

## What the first changes gave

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

## Every frame and commit

A trace of the phones in `fleet bench --identities 40`, for each fact:

| What | Count | Why it stays |
| --- | --- | --- |
| Frames with a save, to two mailboxes | 1.7 | |
| Frames with a guardian's receipt, to two mailboxes | 2.4 | A wake can end at any moment, so a receipt that waits may be hours late. |
| Frames with questions | 0.5 | One for each mailbox in each wake. Pending saves already ride on it. |
| Runs that are pushed to guardians and other devices | 1.7 | |
| Answers | 0.6 | |
| Receipts that are pushed alone | 0.4 | |
| The second mailbox's digests | 0.3 | They show that the first has missed something. |
| Bare confirmations | 0.04 | |
| Writes to a vault | 2.6 | Each is a save, a receipt, a vote or a view (R13). A view already shares the commit of the receipts under it. |
| Commits of the store alone | 0.13 | |

## What the second changes gave

Runs are side by side with 100 identities, on a busy machine, one or two of each. Other work landed between the builds, so each row is an upper bound.

| Change | Phones' CPU | Relays' CPU |
| --- | --- | --- |
| Row keys and cuts lie in place, and small rows are encoded on the stack. A new row is not read first. A journal keeps its digest, and its summary is weighed once for each change. A routine commit looks at no other record. Combining shares takes one long multiplication, and a pairing check one loop. This build also had a cheaper opening. | −7 to −10% | −1 to −4% |
| Runs go ahead of the relay's sync | 0 | −10% |
| News passes a link's own receipts that await their sync, and the sync wakes no link that has nothing to say. A phone skips the plan of its dials, its proofs and the poll where they can bring nothing. | −3% | −9% |

Together that is 185 facts for each CPU second against 162. The first two rows cut the allocations of a simulated run from 6.4 million to 4.5.

### Runs ahead of the sync

The rule is in [sync.md](../docs/protocol/sync.md#what-a-save-waits-for). A run is on its author's disk before it leaves, and a phone that gets one concludes nothing about the mailbox.
If the relay then loses power, the author has no confirmation and gives the run again.

Receipts may not go ahead. A device would show its save as acknowledged, the relay could lose both, and the owner's next device would be caught up without that save,
since mere downtime leaves an only mailbox current. The cure would be to refill every mailbox after each crash. The model in `sync/push/model.rs` finds the loss, and the same for confirmations and digests.

The first version spared a guardian only its first wait. Its receipt then awaited the sync, and the journal's next run queued behind that.
A receipt now sometimes reaches the second mailbox before its run does. That costs a comparison for about one fact in 70.

### Awaited receipts

Replaying the benchmark's windows with one delay at a time shows what makes saves late:

| Saves on time, with a delay of | 5 ms | 10 ms | 20 ms | 40 ms |
| --- | --- | --- | --- | --- |
| From a save until it has left its device | 99.88% | 99.71% | 99.39% | 98.86% |
| From there to the receipt of a guardian who is online | 99.91% | 99.82% | 99.51% | 99.09% |
| From there to the device | 99.93% | 99.91% | 99.84% | 99.56% |
| From a guardian's waking to its receipts | 99.94% | 99.93% | 99.92% | 99.68% |

A guardian's waking took about 40 ms, most of it to check and sign for 30 wards before any receipt left. Doing the quick wards first would cost
most real wakes a second commit, for nobody's gain. So the mailbox marks the wards whose device is connected and lacks just this receipt, and only those wakes commit twice.
The guardian thereby learns that a device is online, as it does from a pushed run.

In one traced run of 200 identities, with all files in memory, a woken guardian signed its first receipts 8 ms after it went online (p90 16 ms), for five wards.
That run had 99.73% on time. The machine was too busy to compare that share with and without the change.

## Changes of rules that lost

[fewer-frames.patch](fewer-frames.patch) has the first three. Each ran side by side with the same build without it, two or three times, on an overloaded machine. The last ran once.

| Change | Facts for each CPU second | Why not |
| --- | --- | --- |
| News that no save waits for is held for 5 s, and not 1 | +2% | It gains only where saves are seconds apart, and a mailbox that has missed one is noticed five times later. |
| Runs are gathered for up to 50 ms, so that receipts share commits | 0 to +6% | The table above puts its cost at over half a percent of saves on time. A real guardian gets no two runs in 50 ms. |
| Receipts go ahead of the relay's sync too | 0 to +1% | It is not safe. |
| One mailbox for each journal (`--mailboxes 1`) | +19% | That bounds all that could be spared the second. A service gives it without the loss of a copy. |

## What was not built

| Idea | At most | Why not |
| --- | --- | --- |
| Loading no journal whose digest is unchanged | 1 to 2% | Loading takes 0.2%. The first question carries the journal's tips, so leaving them out costs a round trip whenever there is news. Opening is mostly the reading of the store's log and the vault. |
| Sockets on the node's thread | 2% | A slow sync would stop the pings. |
| Sending to the second mailbox once a second | 9%, estimated | All members would have to listen to the same mailbox. A wake that ends when it is idle gains nothing, so the gain would be this benchmark's alone. |
| Running the harness's steps on whichever thread wakes them | 2.5%, estimated | It is no change to the product. |
| Profile-guided optimisation | Not measured | It suits a flat profile, but `cargo build --release` would not have it. |
| Showing a save as acknowledged at once only on the device that made it | Under 1% | It spares fewer syncs than early receipts would. |
| A digest from the second mailbox that leaves out receipts | About 1% | A phone would need a second meaning of being level. The echo already costs no check, no duty and no answer. |
| Closing a wake without syncing what it has only heard | 1% | The next redo would build on a commit that a power loss can take. |
| Skipping a ward's duties before its first answer | 0.4% | A phone that reaches no relay would never do them. |
