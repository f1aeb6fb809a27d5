# A phone's store: a log in front of a copy-on-write tree

**Decision:** SQLite is gone. A small commit appends to a log, and a checkpoint merges the log into a B+ tree whose
pages are never changed in place. A parent holds each child's checksum, and its first and last key.

## The problem

Three faults of [the SQLite store](store-engine.md) had one cause, that we could not reach inside it.

- **Repair.** SQLite cannot delete a page that it cannot read, or say which keys it held. So one flipped bit meant a
  copy of the whole database. For 1.5 GB in 3.35 million rows that took 24.7 s, needed the room twice, and started
  again after a kill. Then every journal was rebuilt.
- **Room.** The files never shrank: a former guardian that held nothing kept 217 MB. Deleted values stayed in four files.
- **Flash.** A guardian's wake with one new fact in each of 30 journals wrote 360 to 660 KB.

All times here are from one 32-core virtual machine with a load average of 70 to 150. Trust the counts.

## Options

| Option | Result |
| --- | --- |
| SQLite with `auto_vacuum` and `secure_delete` | Not built. It frees only pages that are wholly empty, and rows lie in order of arrival, so a ward who leaves empties few. It does nothing for repair. |
| A database for each journal | Not built. Repair and leaving become easy, but a wake's one commit becomes 30, or needs a log of our own in front anyway. |
| redb | [Measured before](store-engine.md): an idle wake waits for the disk, and 561 of 1,000 flipped bits gave wrong rows. |
| An LSM tree | Not built for phones. Its merges need time that a phone with 30 s wakes does not have, and a lost block uncovers older rows. |
| **A copy-on-write tree of our own** | Chosen. |

Most of the old store was already ours: a file layer in `unsafe` code for checksums, a guard for SQLite's log, a log of
recent commits and a file for large values. We timed the last two alone, as CPU in `cargo bench -p kinfold --bench disk`:

| ms | 0.5.0 | Without `store-recent` | Without `store-bulk` | The tree |
| --- | --- | --- | --- | --- |
| Open and 60 reads | 0.36 | 0.45 | 0.34 | 0.19 |
| A commit of 2 rows | 0.13 | **0.27** | 0.13 | 0.12 |
| 50 MiB in rows of 128 KiB | 29 | 29 | **187** | 52 |
| 100,000 small rows, in order / shuffled | 219 / 547 | 181 / 428 | 149 / 308 | 158 / 676 |
| Making a store | 5.7 | 2.5 | 2.3 | 1.8 |

Both paid for their lines, so both ideas stay. The log is the first. The second needs no code of its own: a page has
as many blocks as it needs, so a large value is a leaf with one row, and is written once. The store grew from 1,730 lines
to 2,130, of which 350 only read 0.5.0's files. It has no `unsafe` and no C.

The tree uses more CPU for large rows and for random keys. Catching up did not get slower: in two alternating runs a guardian
took 209,000 and 310,000 facts a second, against 90,000 and 210,000 for 0.5.0, and a device 142,000 and 135,000
against 54,000 and 65,000. Those runs include the new wire format.

## How it meets each need

- **Damage** is cut out in place, and the parent says which keys went: [repair-in-steps.md](repair-in-steps.md). A write
  that the disk lost is noticed too, which a checksum inside the page could not do.
- **Room.** A page may lie in scattered blocks, and always takes the lowest free ones. So moving the pages at the file's
  end always fills the holes, whatever their sizes. Then the file is cut, the log is emptied, and the free blocks that
  are left become zeros. A leaf takes more rows until it wastes at most an eighth of its blocks. Rows of 2.1 KiB would
  otherwise take twice their size. In fifteen tests with rows of 100 B to 128 KiB, the files end within 1.25 times their rows and 1 MiB.
- **Flash.** A checkpoint rewrites a few pages for each journal, however little came. So the log may grow to three times what the
  last checkpoint rewrote, from 64 KiB to 1 MiB. With twice, a guardian's wake with 30 new facts wrote 78 KB in the mean, and now 70 to 74.
  Each opening reads it, which is why it is not simply large.

## What a wake writes

The rules need one sync of the store and one write of the vault for each flush that binds the phone. The vault's write is two
syncs, because its file is renamed (R15). So the floor is 3 syncs. For a guardian with 30 new facts it is about 40 KB: 14 of
runs, 6 of receipts, a vault of 9, and the rounding to blocks. The runs are written once more at a checkpoint.

`cargo bench -p kinfold --bench network -- news`, with the other guardians' 120 receipts in each of the guardian's wakes.
KB of `write_bytes`, as the median and the mean of 100 wakes:

| | The guardian | An owner who saves, and learns that the last save is acknowledged |
| --- | --- | --- |
| The log and the tree | 123, 179 | 82, 85 |
| Changed rows as patches, and files laid out a block at a time | 61, 119 | 20, 23 |
| Pages written one by one, and not gathered | 61, 105 | 20, 22 |

**Most of that was not the disk's work.** A record of 1 KB counted as 27 KB. Linux caches a file in units as large as the
write that first brought them in, and charges for the whole unit. Written in blocks of 4 KiB, the same record counted as
5 KB, and its sync took 114 µs of CPU in place of 193. We did not measure below the cache. Part of 0.5.0's figures is
probably the same effect. The patches were not measured alone. The guardian's record was 60 KB without them, and the
totals put it near 45 with them.

The first patches cost 6.5% of the main benchmark's CPU. They searched every byte of an encrypted row for a match that it could not
have. The search now gives up after 192 bytes, and compares five bytes before it measures a match. It takes 0.5%.

## The main benchmark

In `fleet bench`, 18,000 saves took 113,700 syncs, against 137,600 for 0.5.0. Of those, 54,000 are the saves' own, which R13 needs.
The rest are receipts, acknowledgements, agreements and the set-up. Syncs took 10.7% of all CPU, other calls on files 4%, and the
store's own code 1%. So a disk that cost nothing would raise the benchmark by a fifth at most.

Syncing the vault's folder only once in a wake would save up to 2.7%. It was not built. After a power loss the file could go back
to a name under which a backup had seen it, and that backup would then pass for current.

## Moving from SQLite

Reading SQLite's table takes 285 lines, so the library no longer links it. The copy notes its place at every 16 MiB. The 1.5 GB store
took 32 s, over seven starts of which six were killed, and went from 1,738 MiB to 1,476.

## Tests

A model test against a map, kills at any moment, and a flip in every block. `tools/check_power_loss.py --seeds 30` built
6,738 folders that a power loss could leave, and each had a whole commit that was no older than the last one reported.
