# The CPU of relays and databases

**Result:** six changes that each gain 2 to 18%, and one that sends fewer bytes. **All four targets are missed,** and a guardian costs one core about 15% more than in 0.7.0.

## How it is measured

`cargo bench --bench relay -- guardians` and `-- saves` play the same puppets against two relays on folders, or against a service from the launcher. Every fact that comes back is
compared with its upload. 0.7.0 got the same benchmark without the service. `docs/figures.md` of 0.9.0 has the runs against it.

| | Target | Reached |
| --- | --- | --- |
| One core against a bare TLS server | 0.5 | 0.20 to 0.25, where 0.7.0 had 0.21 to 0.25 |
| Eight cores against one | 6.5 | 4.9 to 6.1, where 0.7.0 had 3.6 to 4.7 |
| A returning guardian on a service | 15 ms | 34 to 42 ms, and 25 in the trial below |
| A save on a service, against two relays of 0.7.0 | 1 | 2.0 |

## What each change gains by itself

One build had a switch for each change, and ran side by side with that switch on and off. It is one run of each on a busy machine, so a few percent mean little.

| Change | Trial | CPU ms without, with |
| --- | --- | --- |
| What a question notes, such as when a member last asked, waits 2 s for the receipt or save that follows. A guardian then writes each mailbox once and not twice. | Guardian, service | 29.2, 25.4 |
| | Guardian, two folders | 12.7, 12.0 |
| Read a database's socket in steps of 64 KiB, and fetch 512 KiB of a log ahead in place of 256 | Guardian, service | 28.8, 25.4 |
| Join a tail's layers by themselves before writing a new base | Guardian, service | 26.1, 25.4 |
| 1,024 parts of the cache in place of 64 | Guardian, two folders | 12.3, 12.0 |
| 25 ms between a busy relay's commits in place of 10 | Save, service | 1.27, 1.04 |
| A save on top of its log's tip stays on the thread that read it | Save, service | 1.20, 1.13 |

**An unchanged base is not sent again.** On real machines a primary sent 144 KB for each save. The likely cause is that each relay with a listener reads the whole head after each change.
A relay now names the checksum of the base that it has. A test shows that the base stays at home. The gain is not measured, since the puppets do not listen while others save.

## What it costs

- A commit of a busy relay begins up to 15 ms later. At first every commit was paced at 25 ms, and the test in which five guardians race for one head missed its 100 ms. The pace now grows with the mailboxes in a commit.
- A crash loses up to 3 s of notes in place of 1. The next question makes them again.
- Bases share the leaves' cache.

## Where the rest goes

**One core on a folder,** before these changes: 30 receipts' signatures 18%, reading leaves into frames 19%, TLS and the socket 14%, saving and syncing 14%, the handshake 4%. The signatures took 1.2 ms where the bare
server took 0.8 in all. So while each receipt is checked by itself, the limit is about 0.4.

**The loss against 0.7.0** was 14% and 22% in two pairs of runs, with a gain of 15% in the third. Side by side on one core it was 7.1 ms against 6.0. It was not traced. Since 0.7.0, each question and receipt
also reads rows for stamps and objects, and each body that is sent is looked at in case it is in a bucket.

**In a service** the databases take half. Their profile is flat: switches, finding buffers, reads and checksums, since a leaf is stored in pieces of 2 KB. A guardian logs about 260 KB just after a checkpoint, and 15 to 27 KB once those pages have been logged.

## Not built

| Idea | Why not |
| --- | --- |
| One `UPDATE` for all swaps of a commit | A plan that is made while the table is empty may scan all heads for good. |
| Gathering a folder's records into one write | Writes were 2% of the profile. |
| Syncing a folder on the thread that read the frame | A disk that hangs would stop every link of that thread. |
