# A device's index: packed pages, filled by merging

## Problem

With a row for each key, SQLite's lookup and insert were over half of a device's
[catch-up](catch-up.md), even in sorted batches. A cure must not slow down what a device does all day:
one save, one read, one list.

## Options

Figures are from a busy 32-core AMD EPYC virtual machine, with the versions run in turn.

| Option | Result |
| --- | --- |
| A row for each key (`c41de0f`) | 600 ms or more to catch up on 100,000 keys |
| Sorted runs that stay, merged later | Not built. A read would look into each of about seven runs, and merging after the fetch only moves the cost out of sight. |
| Pages, with each 1 MiB of sorted entries merged straight in (`INDEX_SPILLS_MAX` set to 1) | 411 ms. Random keys touch every page, so each batch rewrites the whole index. |
| The same with one large batch | Not built. It needs 8 MiB for this benchmark, and more for the next. |
| **Pages, with sorted batches spilled to the store and merged in one pass** | **260 ms** |

A page holds about 30 entries and is a row named by its last key. So any key is one lookup away, and no
read ever sees a spill. Memory is one batch and 64 KiB of each spill, for each of the two maps. A merge
comes at 16 spills, about 250,000 short keys, which bounds its step.

Pages of 1,000, 1,900 and 3,800 bytes caught up alike. 1,900 was the best at single saves, and 1,000 the worst
at lists.

## What small calls cost

`cargo bench -p kinfold --bench history -- keys`: hot keys, counters and long paths, with every answer
checked. Microseconds, medians of three runs in turn on an idle machine, `c41de0f` and then `b09d2a7`.
Single saves also gained from the store's file of recent commits.

| | After 200 saves | After 200,000 |
| --- | --- | --- |
| Save, 200 in a flush | 21.1, 16.3 | 43.9, 37.5 |
| Save, alone | 836, 676 | 1,020, 669 |
| Get and read | 20.9, 15.1 | 70.0, 59.7 |
| Get alone | **1.8, 2.8** | 7.4, 6.7 |
| Get of a missing key | **1.2, 2.8** | **4.2, 6.5** |
| List 100 keys | 73, 54 | 307, 97 |
| List the hot keys | 26, 17 | 213, 128 |

A bare lookup lost 1 to 2 microseconds. It copies a page out of SQLite, where a miss used to stop at
SQLite's own index.

## What failed

- **One map for all versions of a key** needs no lookup on the way in, and was the first build. Listing
  keys that are often overwritten then loaded a page for each: 351 microseconds against 214. Now a merge
  passes each write that it replaces on to a second map.
- **Decoding each entry of a page** made a save in a large journal 40% slower. A search now compares
  only what each key adds to the one before, and a merge copies the entries between new keys as they are.
- **Indexing each run of a large flush** rewrote the same pages five times, so imports fell from 69,000
  to 43,000 saves a second. A save needs no index of its own log, so the flush indexes them once.

## Limits

A merge rewrites each page that gets a key, at most one for each. So a fact costs more in a larger
index, as in any tree: 400,000 facts came at 268,000 a second where 100,000 came at 311,000 (`c61d1d5`).
The index of 0.1.0 is dropped by the migration, and made again from the facts.
Since 0.6.0 the pages are numbered and encrypted, and found through a directory: see [sealed-index.md](sealed-index.md).
