# A write-off covers whole partitions

**Decision:** a write-off opens a gap in whole partitions, which counts in all their mailboxes as a generation does. It is kept in the slip of a *placard*: a mailbox whose id names a run of partitions, and belongs to no journal.

## The problem

A cell that has lost its disks cannot know which mailboxes it had. One may turn up at any later time: from the other cell of a move, or from an old disk or folder that somebody puts back. Its slip has no gap, so it passed for current.

## Options

| Option | Verdict |
| --- | --- |
| Note the open move's number on the disk | It leaves out old disks, and is lost if that relay is replaced before the move ends. |
| A number for the cell, in greetings and in the disk's note | It needs new messages, and after a move it would have to spread to the whole new cell or be kept for each partition. |
| Open a gap in whatever arrives in an empty place | A journal that is founded through a twin arrives just so. |
| The operator signs a new generation | Right, but nothing makes the operator do it. |
| A slip for each partition | Built first. Its 1,024 mailboxes took 68 KB, and two hostile seeds showed relays with small limits far past them. |
| **A slip for each run of partitions** | Chosen. Rounds, catching up, moves and backups carry it already, and no format changes. Each new layout cuts the runs again, so that those which move take a placard along, and the rest keep one. |

## Why that is enough

A relay writes those slips before its disk stops being new, and a twin that restarts is sure only after it has caught up with that disk. So of any two sure relays one has them, and a move's new cell takes all from two.

An old disk may answer before it has caught up, after a round with both twins. That round pulls only the one mailbox. So a twin that hears of another's goods first stores the partition's gaps in that mailbox's slip, and the pull brings them.

A founding counts the partition's gaps as filled, unless the mailbox has gaps of its own.

## What it does not do

A gap's count is at least its site's clock. If that clock is set back behind an earlier gap of the same site, which guardians had filled, the write-off is missed in that mailbox's old copy.

If both disks that had a save come back old, unnoticed, while the third was away, all three are just as they would be had the save never come. No rule between relays can tell the two apart, so only a phone that has seen the save can.
Twins could remember how far each other's logs had come. That would catch two old disks beside a third that was in reach and still empty, which takes a fault of all three disks, and was not built.
