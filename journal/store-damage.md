# Noticing damage: a checksum on every page

This describes the store up to 0.5.0. For today's, see [store-tree.md](store-tree.md) and [repair-in-steps.md](repair-in-steps.md).

## Problem

A flipped bit must never be served (R14). Facts carry hashes, but a flip in a key or in the tree
makes a row *vanish*, and a guardian would go on giving receipts for it. Neither engine notices. One
random flip in a store of 1,000 rows of 300 bytes, then a scan, 1,000 times (commit `7cab9c6`,
`cargo bench -p kinfold --bench disk`):

| | Unharmed | Reported | **Wrong or missing rows** | Panics |
| --- | --- | --- | --- | --- |
| SQLite as shipped | 134 | 41 | 825 | 0 |
| redb 5.0 | 417 | 8 | 561 | 14 |
| SQLite with page checksums | 0 | 1,000 | 0 | 0 |

## Options

- **A checksum in each row.** It cannot see a row that is no longer found. Chaining each row to the
  next key would, at two or three writes for each put. Not built.
- **A full check at each open.** Its cost grows with history, which nothing here may. Not built.
- **A checksum in each page, beneath SQLite.** Chosen. SQLite leaves 8 bytes of each page alone, and
  a file layer of our own keeps an XXH3 there, seeded with the page's offset. The hash took 3% of
  the benchmark's CPU. The price is one file of `unsafe` callbacks, `store/vfs.rs`, with no logic.

The checksum is removed on the way in, so SQLite only ever sees zeros there. That lets the log's
pages carry it too, without upsetting SQLite's own checksums over the log. It also means that
SQLite's tools would discard our log.

## What reading SQLite's source changed

- **SQLite checks its log only when it opens it.** A relay is open for months. A flip in the log
  would have been read, then copied into the database under a fresh checksum.
- **Large values can be read past the page cache**, in pieces that no checksum covers. That path is
  off unless the file layer asks for it. Ours also refuses a read of any size that it does not know.
- **A cut log is not always an older state.** Once the log's pages are in the database, the first
  half of the log on top of them is a mixture of two states, and every page of it has a good
  checksum. One flip was enough: the move stopped at the bad page, and the next open cut the log
  there. Now the whole log is checked before it is moved, sealed while it is moved, and emptied
  afterwards. If a sealed log comes back short, which takes a crash or a full disk *and* a flip,
  no row is trusted.

## What the tests found

The full-disk test found a new store that was installed empty. `PRAGMA journal_mode` returns its row
before it commits, and rusqlite's `execute_batch` stops at that row, so the failure was lost. Now the
statement runs to its end, and a failed write also fails every later sync of that file.

5,000 `kill -9`s of a process that commits, stores its vault, closes and salvages lost no reported
commit (`KINFOLD_TEST_KILLS=5000 cargo test -p kinfold --test disk a_kill`).

## Salvage

Salvage walks the table by row number, strides over damage, and copies what it can read into a new
file that replaces the old one atomically. A damaged leaf costs its own rows, and a damaged index
costs none. Reading leaves straight from the file would save more after damage to an inner page, but
freed pages hold deleted rows, which would come back.

## Limits

- Damage to an inner page of the table loses the rows below it, and damage to the first page or to
  the table's root loses them all. Peers refill them.
- Salvage needs room for a second copy of the database. Large values stay in their own file, each
  under a checksum in its row, and damage there costs that value.
- A disk that reports a sync and then keeps a page's *older* contents is not noticed here. Nor is a
  copy of the two files taken at different moments while the store is open.
- Freed pages are used again, but the file never shrinks.
