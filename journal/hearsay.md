# What a phone need not sync, and a mailbox need not hurry

**Decision:** a phone syncs other phones' facts and statements with its next real change, when it
shows them, or at the end of its wake. A mailbox holds back for up to a second what no save waits
for: a receipt for a holder, facts for a friend, and for a device a receipt that completes no quorum.

## The problem

The main benchmark's profile is flat. Under `perf`, 39% is the kernel (syncs, wake-ups and packets),
18% Ed25519, and 6% the allocator. No function is worth tuning, so the gain has to come from doing
fewer things. One save makes five receipts, and each went at once to every online member from both
mailboxes. Each member woke, checked it and synced its store. Only the owner's devices wait for them.

## Options

| Option | Result |
| --- | --- |
| **Put off the sync of hearsay, and batch receipts for holders** (`e63336b`) | 96.8, 97.1 and 99.1 acknowledged facts per CPU second before. 106.8, 109.5 and 113.5 after: 13% more. |
| **The same for facts, and for receipts that settle nothing** (`f743c29`) | With 60 identities, one pair side by side: 93,646 frames to 78,883, and 6,195 commits that bind no vault to 1,144. 94.4 facts per CPU second to 100.6. |
| A relay does not check a signature that comes from its author's own connection | Not built. A gateway vouches for that connection, and a bad statement in a slot would hide the good one from everyone. |
| Upload to the second mailbox a second later | Not built. It gains only when saves are under a second apart, which is the benchmark and not a person's day. It loses saves' first window when a relay has just died. |
| No vault write for a save | Not built. R13 needs the log's tip there. |

The first row is `fleet bench`, three alternating runs of each commit on an idle 32-core machine. Its
on-time share went from 98.7-99.0% to 98.9-99.2%.

It is safe because a fact or statement by someone else binds nobody here. Whatever does bind, an own
fact, a commit, an own statement or a view, still forces the sync, and takes the hearsay with it. So
does a read of another device's save. After a crash, peers send the rest again. Facts in the middle
of a pull [wait 250 ms at most](catch-up.md).

## What went wrong

The first version left hearsay unsynced when the wake ended. A test that kills a phone after a wake
and expects the next to be idle caught it. A mobile system does exactly that, so a phone now syncs as
it goes offline. That still missed `Phone::sync`, which gave its report first, and flushed only at the
next call. The first fix synced after the wake had ended, so a damaged page that this commit met failed
the wake, and the test that damages each page in turn caught that. A wake now syncs once it is idle,
while it can still be repaired and go on.

The benchmark also reads higher on a busy machine than on an idle one: 150 against 97 for the same
code. Nodes that wait for a core find more work in each batch. So only alternating runs compare.
