# A relay of a cell is unsure after each start

**Result:** no answer is current on the word of a disk that may have been put back, and a restart pauses nothing. [The rule](../docs/protocol/cells.md#after-each-start-a-relay-is-unsure) is in `relay/twins/`. [rounds.md](rounds.md) has the rest of the protocol.

## The problem

Two of three is a quorum only while disks keep what they have synced. If A and B confirm a save, and A returns with an old disk, A and C agree without it. A block-level snapshot leaves no trace on the disk.
PostgreSQL lost confirmed uploads that way. A model of the rule, with old and empty disks, has 179 million states and no stale answer. Leaving out any of its 27 conditions gives a fault.

## Options

| Option | Outcome |
| --- | --- |
| A twin that has not restarted vouches for the one that has | Stale in the model: the third, which it finds silent, may have had rounds with the other. |
| Catch up only from sure twins | Stuck in the model once all three restart. Now only a disk that is known to be bad needs sure twins. |
| An unsure relay serves nobody while a sure pair exists | The first design. It needs a way round that relay for hours of refilling, and after all three restart nobody is sure for a while. |
| **An unsure relay's round waits for both twins** | Chosen. That is catching up for one mailbox, under the same conditions, so the answer is current. It is slower only by the slower twin. |
| Each relay counts `Filled` for its own disk | The first design. The word is now kept at both ends of one link between twins, and goes with that link. So neither has to know when the other started, and guardians may speak to either. |
| A damaged mailbox makes the whole disk new | Simpler, but one rotten page and one restart would then need the operator. Each damaged mailbox is noted on the disk, and only more than 4,096 make it new. |
| Three empty disks take themselves for a new cell | The first to become sure leaves the others with one new twin, and stuck. So `service init` leaves a file that exempts each first disk. |
| That file alone decides | Wrong on real programs: two machines that were set up again from `init`'s folders brought it back, and all three became sure without a confirmed save. A first disk now has a random number, and is new once it meets a twin that has been sure and does not know that number. |

## Finding what differs

A relay with a million mailboxes cannot open them all. Each commit's record now carries the mailbox's digest, the index keeps it in 8 more bytes, and each partition has a running sum.
The first design kept 1,024 sums for each partition, which is 8 MB and a second structure to keep right. The index is sorted by id, so sums below a partition are computed when they are asked for, 64 at a time.
Under load only the few dozen mailboxes that are in flight differ. The same index lets a twin check a question's digest without reading the mailbox.

A relay tours both twins at once, from opposite ends, and checks each span again just before it asks. So an empty disk gets about half from each, and little twice.

## What was easy to get wrong

- **A twin's certainty counts as of when it compared.** Its reply waits for a sync, and it may be sure by then. So each reply carries the lower of its certainties before and after the read.
- **The first verdict wanted a sure twin to have replied in both directions.** A relay that had pulled from its sure twin, and was level only with a damaged one, then doubted a sound answer. Taking from the sure one is enough. A test found this.
- **Long work commits in steps,** so a crash can leave the index a digest that stands for less than is held. A round would match it, and the mailbox would then show goods from one disk. Loading now checks the digest.
- **A notice that a gap has closed would end a doubt too,** without a new answer. A link that has had a doubted answer is told to ask again instead.

## What a phone misses during a doubt

A phone that missed its confirmed save during a doubt said `Had` or `Outdated`, or founded the mailbox again. Each opened a gap, which stayed after the absent twin had brought the save back.

| Option | Outcome |
| --- | --- |
| Keep the missed heads in the slip, and let a twin that holds them close that gap | It also notices a whole cell that is put back and starts one relay at a time. It needs heads in the slip, and a merge for several phones' claims. Not built. |
| **A doubted round opens no gap** | Chosen. The answer says `Lost` anyway, so the phone gives all that it holds. A mailbox that is founded again has no founding in its slip, which counts as lost until the absent twin brings the first. |

The price: if two disks are put back, and a phone wakes in the seconds before the third relay is up, that phone no longer warns the others. It was chance before too, since it had to wake first.

[new-disks.md](new-disks.md) has how a new disk stops being new if a twin restarts.
