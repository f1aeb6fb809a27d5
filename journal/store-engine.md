# The store: SQLite, with a log that stays between opens

This store was replaced in 0.6.0: see [store-tree.md](store-tree.md).

## Problem

A phone opens its store for each wake, reads about 60 rows, and often writes nothing. A test machine
runs thousands of phones, so an idle wake must cost little CPU and no sync. A relay keeps one large
store and commits on a timer. An import writes 100,000 small rows, or 50 MB of large ones.

## Options

Commit `7cab9c6` has them all behind the `Store` trait: `cargo bench -p kinfold --bench disk`.
Milliseconds, with the CPU's part in brackets. One run on one core of a shared AMD EPYC virtual
machine, on ext4 without a journal, where a sync takes about 0.1 ms. Differences under a third are
noise. All SQLite variants use `synchronous = FULL` and exclusive locking.

| | Idle wake | Wake with 2 commits | Commit of 2 rows | Relay commit, 400 rows | 100,000 small rows, in order / shuffled | 50 MiB of 128 KiB rows |
| --- | --- | --- | --- | --- | --- | --- |
| **SQLite, log kept, page checksums** | 0.24 (0.24) | **1.7 (1.0)** | 0.33 (0.16) | 15 (12) | 155 / 310 | 321 |
| redb 5.0 | 1.33 (0.84) | 2.7 (1.7) | 0.33 (0.15) | 12 (8) | 201 / 533 | 118 |
| SQLite, WAL as shipped | 0.27 (0.27) | 2.9 (1.6) | 0.24 (0.13) | 12 (9) | 238 / 390 | 324 |
| the same, `WITHOUT ROWID` | 1.02 (1.02) | 4.8 (3.0) | 0.32 (0.16) | 34 (26) | 151 / 624 | 401 |
| SQLite, journal `DELETE` | 0.18 (0.18) | 3.0 (1.6) | 0.67 (0.26) | 15 (10) | 117 / 322 | 109 |
| SQLite, journal `PERSIST` | 0.21 (0.21) | 3.4 (1.9) | 0.70 (0.29) | 13 (9) | 125 / 225 | 102 |

An empty store takes 12 KiB with SQLite and 20 KiB with redb.

## Choice

SQLite in WAL mode, with the log kept between opens. A commit is then one sync, and closing costs
nothing until the log passes 256 KiB. As shipped, SQLite makes the log at each open, and moves and
deletes it at each close, which nearly doubles the cost of a wake that writes. Small commits have
since moved to a file of their own, and reach SQLite in batches: [cost-of-a-fact.md](cost-of-a-fact.md).

redb wins on a relay and on large rows. It loses on the wake, which is the unit of cost here: even
an idle one waits for the disk. And it returned wrong rows for 561 of 1,000 flipped bits
([store-damage.md](store-damage.md)), so it would need checksums beneath it just as SQLite does.
Two engines were not worth a quarter of a relay's commit time.

The rollback journals write new pages once, not twice, so they win at bulk. But they double the
commit, which every save waits for on four phones. Large values now [bypass the log](catch-up.md) instead.

## Wrong guesses

- **`WITHOUT ROWID` looked like the natural key-value table.** It was 4 times slower on an idle wake
  and nearly 3 times on a relay. Rows over about 1,000 bytes spill into pages of their own, and
  SQLite loads a whole row to compare its key. A plain table with an index on the key avoids both.
- **A commit that can be read is not always on disk.** If a process dies between the write and the
  sync, or the sync fails, the next open finds the commit in the page cache. A guardian would then
  give a receipt for it, with nothing left to commit. So the lock file carries a mark from the first
  write until a clean close, and an open that finds the mark writes the log afresh and syncs it. The
  mark needs no sync: after a power loss, whatever can be read is on disk.
- **Gathering adjacent writes did nothing at first.** `strace` showed two writes for each page,
  because SQLite 3.55 writes a frame's page before the header that precedes it. Leaving a gap for
  the header took the 50 MiB import from 266 to 146 ms of CPU, and the relay's commit from 12 to 9.5.
  The table shows the state before that fix.
