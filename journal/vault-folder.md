# Binding the vault to its folder

**Decision:** the vault's file holds the origin of its folder as well as its own. A phone takes no new seat where an origin proves nothing.

## The problem

A snapshot that `cp -al` made shares the vault's file with the live home. Whichever was opened first signed, and the other then found its name behind
the slot and gave up its seats. So looking into a backup cost the live phone its seats (the case hard-linked-snapshot-takes-the-seats).

## Options

| Option | Result |
| --- | --- |
| Refuse a file with two links | Stops the live phone whenever a backup exists. |
| Store the folder's path | iOS moves an app's container at each update, and `mv` must stay free. |
| Mix the folder's inode into the file's mark | Works, with no new bytes. But ext4 gives a deleted folder's inode to the next, and the mix cannot say "unknown" for one of the two. |
| **A second mark, for the folder** | 24 more bytes. Each number counts only if it was known then and is known now, as for the file. |

The second mark lies behind the blob and inside its length. With a longer header, 0.7.0 would miss the checksum and call a sound vault damaged.
As it is, it says that the vault has format 4.

overlayfs may give a folder another inode number at each mount: with layers on two file systems and `xino=off`, one had 6 and then 4. A false alarm costs every seat, so there only the
folder's birth time counts.

## Where an origin proves nothing

A list of good file systems would refuse every one that nobody had thought of. So the vault measures. If a file has neither a birth time nor a
generation, it makes and deletes 16 files, and refuses new seats if an inode comes twice. ext and XFS are refused without that, since another program
can take each freed inode first. This runs only when a seat is taken. On Apple's systems, which tell neither number, it always does.

Seats that a phone already has there stay. Giving them up would end an identity whose guardians all run on such disks.

## Checks

The vault lies beneath the hostile simulator, whose disks are in memory, and a model would leave out the file system that the rule is about. So
`tests/disk/copies.rs` runs all 5,000 orders of four steps on two real folders: signing, and taking the other's file as a copy or a link, in a new folder or in place.

| Condition that was dropped | What it found |
| --- | --- |
| The folder's mark | A live vault has lost its seat. |
| The file's mark | A seat signs from an older count. |

A snapshot of a whole home also shares the store's files, and writes to them when it is opened. On the real programs the live phone then found a store of
another era, treated it as an old folder, and kept its seats and its pending saves.

## A wrong step

At first an unknown inode matched any other, for overlayfs. A relay's `origin` file shares that code, and one that had rotted to zeros would have
passed for the original. Inodes must be equal again, and overlayfs writes 0 both times.
