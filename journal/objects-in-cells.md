# Objects that outlive their disk

## Who condemns them

**The problem.** An object's name has the tag of the disk that wrote it, and a store condemns only its own tag. In a cell the mailbox outlives the disk, and a move takes it to other disks.
So a ban or a compaction left those objects for good. The advice, `--mark-bucket` on one relay, makes just one relay of a service the owner.
The case `former-cell-strands-objects` shows that, and the other half too: a former cell that dropped a mailbox condemned all that it had written for it. The new cell's objections saved those objects, and raised an alert.

| Option | Verdict |
| --- | --- |
| A cell condemns any tag, and relies on objections | A trial would delete the objects of an original that is stopped for a week. Tags exist to prevent that. |
| One tag for a service, from its layout | A trial on copied folders has the same layout. |
| Each disk keeps the tags that it has met | A copy of the disk has that list too. |
| **The bucket keeps which disks have met** | Chosen. A copy has a new generation, and meets only other copies. It costs a listing at each start, and one for each haul that finds another disk's stray. |

A relay leaves its twins' tags to them. Each twin may haul its own copy of a body, so otherwise each would condemn the others' copies at every listing.
That still happens to an inherited object that only some twins name. They object, so a twin now reports an objection only for an object that it has written itself.
A twin's objects also no longer count as spared, which would have raised an alert in any cell.

**Not covered.** If the bucket is out of reach for all the time that two disks know of each other, their meeting is not noted. Objects are then only kept.
`--mark-bucket` makes an owner of one store. Cells that no move has joined are separate stores, so after an import only one of them deletes the old service's objects at a time.

## Who refills them

**The problem.** Only the relay that had missed an object asked for it, and only its own phones. A tablet on B waited for ever while the owner dialled A.

| Option | Verdict |
| --- | --- |
| The loss goes into the slip | Each twin would ask its own members, so a relay that no holder dials would still lack the bodies. |
| The twin passes on what a member gives it | Megabytes with no window, and nothing repeats them if the link was down. |
| The relay's rows name the twin's new object | Stores it once. But a row names one object, and the twin's new objects may end within that row. |
| **The twin names places, and the relay reads and hauls them** | Chosen. The messages are small and keep no state, so a lost one only delays. A refilled object is stored three times. |

## A photo is stored once

The case `photo-stored-once` saves photos of 0.3, 1, 2.5 and 6 MB through each of the three relays. The bucket then has 1.01 to 1.02 times their 29.4 MB, where the target is 1.3.
What is uploaded while the bucket is out of reach is still stored three times.

## A twin that hauls late

In seeds 31000055, 31000186 and 41001385 of `buckets`, a relay with a limit of 256 KiB held up to 451 KB. A twin takes all that another has, and a relay that has hauled has room for more.
So one whose bucket stays out of reach, as with a wrong key, grows by all that its twins haul, until its disk is full.

| Option | Verdict |
| --- | --- |
| Each relay says `full` by its fullest twin | One relay's wrong key would stop the cell's saves. |
| Haul at once when nearly full | It does nothing for a relay that cannot haul. |
| Take nothing beyond the reserve | Twins that have each taken other goods could never become level. |
| **Take no chunks beyond the reserve, and take their places later** | Chosen. The sender hauls them, so the wait ends. Meanwhile the other two confirm, and this one answers `busy` for that mailbox. |

Small facts and statements still cross whatever the limit. The test is `a_twin_that_cannot_haul_stays_within_its_limit_and_takes_the_places_of_the_rest`.

Seed 31000321 kept stray objects because of [the checker](changed-checks/twins-objects.md#strays-of-a-second-journal).

## Seed 72

Of `fleet hostile --cells --kind buckets`, seeds 0 to 83 were run, and 72 failed: a relay showed a receipt that no disk had. The lost object 10 s before had no part in it.

1. A guardian had closed epoch 3 for the removal of a device. It then signed a receipt in epoch 4 for that device's large values, which a mailbox keeps ahead of the commit.
2. Before its next sync, the relay took the commit from a twin. The commit voided the receipt, since epoch 4 lacks that device.
3. The round ended, and the push of the receipt, which had waited for it, left.

By the code it did no harm, since a receipt counts only once its epoch has begun, and each phone voids it too.

| Option | Verdict |
| --- | --- |
| Let the audit excuse it, as it does a vote that a commit has ended | That widens a checker to pass a seed. |
| Guardians sign no such receipt | Those of 0.9.0 would go on doing so. |
| Keep the receipt | Digests would differ from those of phones of 0.9.0. |
| **Such a commit withdraws what waits for the listeners, as a removal does, and they ask again** | Chosen. It costs those phones one question, in that rare case. |

The test is `a_receipt_that_a_commit_has_voided_before_any_sync_is_shown_to_nobody`.
