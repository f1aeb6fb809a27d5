# The vault's sync, and telling it from a copy

## Problem

No statement leaves a phone before its vault is on disk (R13), so the vault is written on nearly
every wake, and on each of the four phones between a save and its acknowledgement. It must also
notice being put back from a file copy (R15).

## Options

Commit `7cab9c6` has all three: `cargo bench -p kinfold --bench disk`. Milliseconds for one store,
with the CPU's part in brackets, on a shared AMD EPYC virtual machine with ext4. The first and last
rows make only the system calls, so they flatter those designs.

| | Syncs | 3 KiB | 40 KiB | Keeps R15 |
| --- | --- | --- | --- | --- |
| A new file each time, which holds its own inode and birth time | 2 | 0.59 (0.27) | 0.54 (0.23) | nearly |
| **One file with two halves, renamed after each write** | 2 | **0.24 (0.10)** | **0.29 (0.13)** | yes |
| One file with two halves | 1 | 0.09 (0.03) | 0.12 (0.04) | no |

Size hardly matters, so writing only what changed would gain nothing. Making and freeing a file is
what costs. Opening and loading the chosen vault takes 0.02 to 0.05 ms and no sync.

## Choice

The file is named `vault.N` after its Nth write. A copy put over the folder lies beside it under an
older name. A copy put in its place has another inode or birth time than those written inside.

The first design was the starting plan, and has two holes, found by reasoning and not reproduced.
ext4 hands out a freed inode again at once, and birth times can tick as slowly as every few
milliseconds, so two quick writes can leave the same pair on an older and a newer blob. And a process
that dies between the rename and the folder's sync leaves a blob that can be read but is not on disk.
In the chosen design the blob is on disk before it gets its name.

Where a file system keeps no birth time, the change time of the folder's lock file stands in. A
`chmod` of that file then costs the phone its seats, which is the safe side. What goes unseen there
is the vault's file alone, deleted and copied back onto the same inode. That side proved not to be
safe, and [stale-vaults.md](stale-vaults.md) has what replaced it.

## Cheaper ways that were refused

- **No sync after the rename.** R13 holds, since the blob is on disk. But a power loss could undo
  the rename, and a backup of that name, copied over it, would pass as current. A power loss is just
  when people restore backups.
- **The file's change time as the proof.** It cannot be written into the file without changing it,
  and `chown` or a backup tool's hard link would cost a phone its seats.
- **The vault's sync at the same time as the store's.** A crash could leave the vault ahead of the
  data, so every power loss would look like an old disk (R14).

What does keep both rules is batching: a node takes all waiting calls and frames, then commits and
writes the vault once, and not at all if nothing that binds it has changed.
A guardian in a long fetch also holds its receipt back for up to 250 ms, which took its vault's syncs
from 114 to 16 over 100,000 facts ([catch-up.md](catch-up.md)).
