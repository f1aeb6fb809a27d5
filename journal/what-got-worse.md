# What got worse in 0.8.0, and why

Each benchmark of [figures.md](../docs/figures.md) for phones and single relays, but for the one of overload, was run on 0.7.0 too. These figures were over 10% worse, or seemed so.
**Decision:** all stay. Each is small or bounded, and most pay for a safety rule.

## A wake with one save

It writes 19 KB of flash, where the page had said 14. That figure was 0.6.0's: 0.7.0 writes 20. The wrong guess was that whole vaults made the difference.
`strace` counted the pages that 200 such wakes of the program dirtied, while the guardians slept:

| KB for each wake | 0.7.0 | 0.8.0 |
| --- | --- | --- |
| The store's log | 7.2 | 4.4 |
| Its checkpoints | 1.5 | 2.7 |
| The vault's file | 8.2 | 11.8 |

The count leaves out the vault's folder, which 0.7.0 syncs for each save. A whole vault takes one page in each half, as an entry does. But 89 of the 200 saves took two.

A save's redo has the fact twice, 1 to 2 KB of a sealed index page, and the change to the vault's record, which the entry holds once more. That change is a patch of about 65 bytes.
Once saves of 32 openings are pending, their list loses an item at its front as it gains one at its end. `patch::make` tries no such shift, so the change takes 0.8 to 1.1 KB.
A wider search would save that page, only for such phones, and every row of a relay goes through the same search. It was not built.

## A relay's writes for a save

`strace` on the last trial of `--bench relay -- 2`, in which a save and each of its five receipts come apart:

| For each save | 0.7.0 | 0.8.0 | Why |
| --- | --- | --- | --- |
| Records, in KB | 3.45 | 3.66 | Each of the six commits also changes the mailbox's [stamp](stamps.md). |
| Syncs | 0.08 | 0.18 | |
| Pages written again, in KB | 0.28 | 0.53 | After each sync, the log's last page is written anew. |

So the figure varies with the number of commits that share a sync. In four runs at full size on a quiet machine, it was 4.0 to 4.3 KB against 3.4 to 4.1.

## A cold storm

With its pages evicted throughout, a relay served 289, 325, 550 and 648 guardians a second, and 0.7.0 served 410 to 480. In the two slow runs it said `busy` 60 and 150 times to 3,000 guardians, and in the others never.
The trial lasts until the last of them has waited and come back. The relay was probably idle meanwhile: small uploads took 2 ms at the median, and a guardian's CPU was unchanged.

## Ten years

| | 0.7.0 | 0.8.0 | Why |
| --- | --- | --- | --- |
| A guardian's median wake in year one, in KB | 8.9 | 10.1 | A proof now names what its guardian holds. |
| The same in year ten | 9.6 | 12.3 | It names the handovers of every guardian change. |
| That wake's time, against year one's | 1.6 | 2.6 | `Journal::handovers` reads them all. With about 230 changes, that was a quarter of a profile of all ordinary wakes. |
| A device's median wake in year ten, in KB | 15.2 | 18.1 | It fetches those proofs. |
| A guardian's and a device's vault in year one, in KB | 6.9 and 2.9 | 14 and 55 | They now include [the log](vault-log.md), which ends at 128 KiB. |

A guardian could keep a summary of the old handovers. But reading them is what shows that it still holds them, and it takes about 10 µs for each change. Few people will make 26 a year.
A device's mean wake grows as it did in 0.7.0. By year nine, two thirds of a look for replaced values go on reading the earlier releases.
The mean wake of an only device grows 5.2 times. It probably looks more often, since it checks each release that it proposes again after a rotation. That was not profiled.

## A guardian's memory

With its code, the benchmark's guardian takes 14 to 21 MiB, and took 12 to 15. Of the difference, 2 to 3 MiB is code: the program now has clients for PostgreSQL, buckets and pushes, which an app leaves out.
The rest shows only while it is online for 5 million facts: 7.2 MiB of data against 4.4. A trace of its page faults put 5 MB at the store's log, which keeps its records in one growing buffer and
builds each commit in another. It had nearly all of that after 25 s, and the log ends at 1 MiB and one commit.

## Small reads

Listing 100 keys took 128 to 200 µs, and 119 to 199 in 0.7.0. A small read through Rust took 21 to 29, against 24 to 27. Both medians are about a sixth worse, but the ranges overlap, as those of a full store do.
A listing does a little more: it merges in the keys of parked orphans, and each write in the index names its sitting. A profile showed no place that stands out.
