# A cell's room

**The problem.** Uploads, moves, imports and restores each had their own idea of room, and [each](bugs/move-fills-disks-and-never-ends.md) [could](bugs/restore-ignores-total-bytes-max.md) overfill a disk.
[A burst](bugs/cell-filled-by-a-burst-stops-reads.md) did so by plain use. Once the disks are full and differ, a mailbox with an unconfirmed chunk ends no round, and so gives out nothing.

**The rule.** A relay's **room** is the less of what `total_bytes_max` and its disk have left, without the headroom. It is nothing while no twin in reach has any disk left. `relay/room.rs` has it, and all four ask there.
A pull between twins does not, since a twin must take all that another has confirmed. The headroom and the disk's second half are for that.

A relay counts the bodies that phones have given it and no twin has synced. It takes more only while those are within half its room. So if each of the three begins with room R, each takes R/3 at most before a twin has any, and all of that fits.
A twin's `Holds` ends the count, even one that comes after its round was given up. Catching up sends none, so every 10 s a relay offers again what is still counted.

## Options

| Option | Verdict |
| --- | --- |
| Stop large uploads while a twin is slow | Not built. That shows after 2 s, and a burst needs less. |
| Twins report what they have taken | Not built. It needs a new message, and the report is as late as the goods. |
| Count in the round's stake | Not built. A round is given up after 4 s, and its goods stay. |
| Let the count lapse after a minute | Not built. Paths that stay narrow would fill the disks in three. |
| Report a twin at its limit as short | Not built. A cell with one small relay would then stop whenever another is away. |
| Drop the goods that no twin can take | Not built. A journal cannot drop a tail, so the relay would drop the whole mailbox and need room to refill it. |
| Half the room, and no least amount | Built first. Two tests with tiny limits failed: one phone's own upload heard `busy` halfway. |
| **Half the room, or 1 MiB** | Chosen. A cell may pass its limit by about 2 MiB. |

Bodies of under 4 KiB at once are not counted, so that a note takes no lock for this.

## What stays open

- If another program fills both twins' disks while an upload is on its way, that one mailbox answers `busy` on that relay until a twin has room.
- The count ends with the first twin that has the goods, and at a restart. A relay that lags far behind sees more room than the cell has. The twins' headroom then stops it.
- A cell whose disks have no room takes agreements, and so compactions and deletions of identities, but no new deletes of keys. One [at its limit](bugs/cell-at-its-limit-takes-no-deletes.md) does.
