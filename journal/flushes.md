# Real flushes on Android

**Decision:** on F2FS, each sync that a promise rests on also sets the folder's time and syncs the folder. The vault flushes between its halves everywhere.

## The problem

Android mounts `/data` as F2FS with `fsync_mode=nobarrier`. A file's sync then leaves its bytes in the drive's cache, in any order. A power cut could tear both
halves of the vault, or keep a store's header without its pages. With an app's own vault, a receipt left with no flush at all.

## What flushes

Linux 6.1.0-61 under QEMU, on `mkfs.f2fs -g android` mounted with `noatime,fsync_mode=nobarrier`. Each round overwrites 4 KiB, and the flushes are counted in `/sys/block/vda/stat`.

| After the write | Flushes in 50 rounds | Rounds with none |
| --- | --- | --- |
| `fdatasync` | 0 | 50 |
| `fdatasync`, and the folder's `fsync` | 0 | 50 |
| **`fdatasync`, the folder's `futimens`, and its `fsync`** | 100 | 0 |

The plan had been the second row, and it would have passed every test with a modelled drive. `f2fs_write_checkpoint` returns at once unless some folder or inode
is dirty, and an overwrite dirties neither. The vault's rename had hidden that. The model in `tests/disk/faulty.rs` now skips a folder that has not changed.

## Options for the vault

| Option | Folder syncs for a write | Why, or why not |
| --- | --- | --- |
| One half, the rename, then the other half | 1 | Argued, not built. The second half is still in the cache when the next write begins, so the halves must take turns, and growing needs a path of its own. An erased key also outlasts the call. |
| `F2FS_IOC_START_ATOMIC_WRITE` | 1 | Not built. It is a second way of writing, which no test here could run. |
| **A flush between the halves, and one with the rename** | 2 | One order on every platform, so Linux's tests run what Android does. |

The store flushes only on F2FS, since elsewhere its own sync does. On that F2FS, five runs of `kinfold put` sent 40 flushes, and those of 0.7.0 sent 20. Nothing was timed on a phone.

## Blocks of 16 KiB

With 16 KB pages, one block of F2FS held both halves. Each is now a multiple of 16 KiB, so the smallest file has 32 KiB. A write covers only the 4 KiB blocks that are or were in use.
The two copies of the store's header still share such a block. Losing it is the loss of the data folder, which R14 covers.

## Checks

`tests/disk/android.rs` cuts the power at each write and sync, and keeps random blocks of what was not flushed. It fails without the flush between the halves,
without the folder's new time, and without the store's flush.
