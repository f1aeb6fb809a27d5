# An index that shows no names

## The problem

A data folder may go into backups, and 0.5.0's showed the name of every key. [The index's pages](index-pages.md) were in the clear, with 1 added to
each byte, and each row was named by its page's last key. A search of the folder's files for a shifted name found it. Facts were encrypted already,
pending ones too. The cure must keep listing in order, keep memory bounded, and add nothing to opening a phone.

## Options

Only the last two were built.

| Option | Verdict |
| --- | --- |
| Encrypt the pages, and keep the rows' names | One name in thirty still shows. |
| Order the index by a keyed hash of each name | A lookup stays one read, but a listing must read and sort every key. |
| Encryption that keeps order, for the rows' names | It shows the order, and much of each name with it. |
| Keep the index in memory only | Each start would open every fact, and memory would grow with the keys. |
| One directory of all pages, in one row | With names of 1,024 bytes it would be half as large as the index. |
| Numbered, encrypted pages, with a directory that is the same kind of map | A lookup opens a page on each level. |
| **The same, and 128 opened directory pages stay in memory** | About 250 KB at most for short names. |

The pages are sealed under the vault's local key, which already guarded the data keys, and bound to their rows. A merge adds each new page's last key to
the level above by the same code, once the level below is done. So the reading and merging of pages did not change.

## What it costs

`cargo bench -p kinfold --bench history -- keys`, in microseconds, medians of three runs in turn on a machine at a load of 77 to 90, where
single runs differed threefold. The first column also has 0.5.0's store, and reads a run twice for each value.

| After 200,000 saves | In the clear | Sealed | With the directory kept |
| --- | --- | --- | --- |
| Get alone | 10.7 | 31.6 | 15.1 |
| Get and read | 244 | 114 | 102 |
| List 100 keys | 364 | 327 | 258 |

So a bare lookup still costs a few microseconds more, for one page's decryption. A call through a phone's thread takes about 20.

## What was found on the way

- **A key that was written very often could lose its latest writes.** A spill's pages were named by their last keys too, and a spill keeps every write of a key.
  Two pages that ended with the same key had one name, so the second replaced the first, which held the latest. It takes a batch of over 1 MiB of entries in which one
  key fills a page of 64 KiB. `a_key_that_fills_many_pages_of_a_spill_loses_no_entry` fails on the old code. It was found by reading, and was not tried on 0.5.0's program.
- **Long names could have made the levels endless.** A page was cut in half by bytes, which may leave one entry in each half, and then every split climbs to the top.
  A directory page keeps at least two entries, so there are at most as many levels as the number of pages has bits.

## Upgrading

The migration deletes the old index, and the first read makes it again from the facts. Deleted rows stay in a file's free space, so the store is also tidied
before `open` returns. A test searches the files of four upgraded homes for their names under every shift. Backups from before keep what they had.
