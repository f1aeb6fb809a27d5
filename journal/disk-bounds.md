# Counting every byte on a relay and a guardian

**Decision:** count rows where they are written, and give each bound steps, so that a recovery is
the last thing to be refused.

## The problem

The [review](review.md) found that statements counted toward nothing. Reading the code again found more:

| What | Was counted as | Could take |
| --- | --- | --- |
| An epoch's statements | 8 KiB | 66 MiB of proposals. One guardian's key shares: 129 KiB a page, for each past epoch. |
| Commits on a guardian | 8 KiB and the commit, against no bound | Anything. A thief's rotations are approved unasked. |
| Commits of a known journal on a relay | Against that journal only | Any amount past `total_bytes_max` |
| A fact | Its body and 64 bytes | Alone in its run, about 170 bytes more than its body, and a position for each branch that it follows |

## Options

| Option | Why not |
| --- | --- |
| A larger allowance for each epoch | The worst case is 8,000 times the usual one. |
| Add and subtract at each place that writes | Twelve tables, and a forgotten place is silent. |
| Charge facts their rows, in the quota | Rows depend on where a replica cut its runs, so a guardian could refuse what its owner was allowed to save. The weight stays, and rows have a wider bound beside it. |
| One count for facts and chain | A journal full of tiny facts would lose its rotations, and a thief's rotations would take the owner's room to save. |
| **Count in `Rows::put` and `delete`** | Chosen. It costs one read for each write. |

The simulator compares each relay's count with its disk after every move, so a table that is left
out fails at once. A released store is counted when it is first opened, which reads it through.

## A bound is a new way to stop a recovery

Whatever is refused past a bound, someone can get refused by filling it. So the order matters.

- **A thief's commits** cannot be refused once they exist: a guardian needs them all to vote. They
  have to be stopped before, at the approval. Guardians stop approving unasked at half of the bound.
- That would leave the owner unable to add a device after the recovery, since commits are never
  freed. So each generation has 16 operations anyway. A generation costs a quorum's yes.
  Those stop at three quarters. At first they did not, and under a small bound a simulated thief
  filled it with 16 commits whose closings named 100 forks each.
- **One lying guardian** could fill the rest with statements of old epochs. Those stop at three
  quarters, and key shares may now be only as large as their epoch needs.
- **On a relay nothing tells a real recovery from one by a made-up identity,** whose maker has all
  the keys. Enough of those fill any reserve. So the relay has a hard total, and says `full` to
  readers too. Otherwise a phone with nothing to upload would trust a mailbox that had stopped.
- For the same reason a relay gives an identity no more for each recovery, as a guardian does. For a
  short while it did, and a made-up identity could have recovered its way to the whole disk.
- A phone's reserve of a quarter is 4 GiB by default, which is more than five guardians' different junk by
  weight. The worst case in rows is larger: see [room-for-recovery.md](room-for-recovery.md).
  One friend cannot use it up for the others.

## What a full guardian downloads in vain

A guardian at its quota pulls, refuses the first run and says `full`. By then each mailbox has sent a window. With a quota
of 1 MiB, 6 MB waiting and a round trip of 40 ms, on memory disks:

| Facts that wait | Room left, by weight | Bytes in each wake, one mailbox | Two mailboxes |
| --- | --- | --- | --- |
| 300 B each | 873 | 1,105,999 | 2,212,003 |
| 60 KB each | 97,776 | 1,142,490 | 2,284,985 |
| Chunks | 46,777 | 1,133,242 | 2,266,489 |

This is left as it is. A full node nearly always has some room, and an offer gives no sizes, so it cannot know that it will refuse.

| Option | Why not |
| --- | --- |
| No pull when the room is zero | It hardly ever is. |
| No pull when the room is under one run | It would keep out deletes, for which the last eighth is meant. |
| No chunks when the room is under one chunk | It helps one row of three, and repeats each rule of the reserve in a second place. Under a quota below 512 KiB it could keep out the end of an honest value for good. |
| Remember the refused run, or skip the second mailbox | Room is checked before the signature, so one peer's junk could keep out the others' facts. Remembering also needs a row. |
| Say in `Pull` how much room there is | The sender could stop at one run. But it changes the wire, and the sender does not know what the reserve is for. |
