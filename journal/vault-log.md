# One durable write for a small change

**Decision:** the store commits a small change without a sync, and the vault appends that commit's redo to a log in its own file.
The rule is in [disks.md](../docs/protocol/disks.md).

## The problem

A fact of 500 bytes made 2.5 changes on phones: a save, receipts and a view. Each synced the store, both halves of the vault, and its folder.
`benches/disk_use/run` counted 11.2 syncs and 184 KB of flash for each fact on 0.7.0. The [flush between the halves](flushes.md) had since added to that.

## What each step gained

One run each of `benches/disk_use/run` on the tests' build. `docs/figures.md` of 0.9.0 has the result on other seeds, with the fixes below.

| Step | Identities | Syncs for a fact | KB of flash |
| --- | --- | --- | --- |
| Before | 40 | 12.3 | 157 |
| The log, with whole records in its entries, and votes as before | 40 | 5.4 | 87 |
| The four changes below, which were measured only together | 60 | 5.0 | 72 |

- An entry, and the store's note of the same change, hold each record as a patch. A guardian's 30 whole records would not fit in an entry.
- Votes, closings and the clock go through the log too.
- A whole write no longer begins with a sync of the folder.
- A file that has grown gets zeros only where its second slot was. A trace of the writes had shown 8 KB for each fact in whole blobs and their zeros.

A small write now checks each of its four files with one `statx`, where it took 12. An opening's file calls are as they were, and it reads 256 KiB more.

The aims were 5 syncs for a fact, and 60 syncs and 3 MB for a guardian's day. All three are missed. A guardian's wake with news of 30 journals is too large for a redo, so
it syncs the store, the entry and the name. That makes 60 in 20 wakes before any checkpoint.

## Choices

| Question | Chosen | The other way, and why not |
| --- | --- | --- |
| Where the log lies | In each half of the vault's file, after the slot | A file of its own needs a second origin, a second name and a second opening. A hard link could also pair one vault's log with another's blob. |
| What the core sees | A blob that can be appended to | With entries as a list of their own, each wrapper that loads and stores a blob could drop them. Sealing a vault and taking over from an app's both do that. |
| Which store takes a redo | One whose log ends in the same checksum | The first plan was the vault's stamp. Commits of other phones' facts have no stamp, so a backup could have the right stamp and lack rows that the redo builds on. The model finds that. |
| Which is written first | The store, as before | The vault first would confirm rows that a wiped or full store never took. R13's rule for a crash between the two would change too. |
| The size of an entry | Whole cells of 4 KiB | Packed entries rewrite a block with earlier ones in both halves at once, so one cut could take both copies. The flash written is the same. |
| Blocks of 16 KiB | The second half has the cells in another order | Cells of 16 KiB would write four times as much, or leave room for eight entries. |
| Erasing the entries | Each slot has a new key for its log | Writing zeros over them would double the log's flash. |
| The name after a save | Not synced, except on F2FS | A sync costs 1 more for each fact. A save binds its phone to nothing, and R2 keeps both facts if an old copy saves again. |
| The name after a receipt or view | Synced | Without it, a power loss and then a restore hide a copy that has forgotten a receipt. The model finds that. These syncs are about half of the gap to the limit of 2.7. |

## What attacking the rule found

The store's log could now lose a record in its middle and keep a later one. If that later one had never reached the vault, the redos would make it readable again.
The next commit overwrites it, but without a sync. After a second power loss the old record would be back, and the confirmed commit's redo would no longer fit.
So an empty prefix follows the last record, a redo is synced in both of the log's files, and a record that replaces anything else is synced.

Three more came from real files.

- A name more than one behind its slot used to mean a copy, so each whole write first synced the folder. To save that sync, the older half was made the proof that a lagging name is the file's own.
  That was wrong: mending overwrites that half before it renames, so a power cut and then a kill cost every seat. The rule itself was needless. The vault's own file in its own folder has forgotten nothing if it is ahead of its name.
- A kill could leave the first file's name unsynced, and saves then went into a file that a power loss removed. `tools/check_power_loss.py` found that. The file is now `vault.0` until it is surely in the folder.
- A power loss freed the room by which the store's log had grown. If other apps took it, the redo did not fit, and reads failed. A record that makes the file longer is now synced.

## What the log does not replace

The second copy of pending runs stays. A phone can be offline for any number of saves, and the log holds 32 entries. A log that kept them all would make each opening read them.
