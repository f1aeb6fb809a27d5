# A device used keys that were not the journal's, and said nothing

Cases: handed-down-phone-uses-old-keys, wrong-keys-then-compaction, draft-backup-acknowledged-but-unreadable, short-wake-blocks-all-reads. Found by
the testers of the library, of rival commits, of earlier leads and of the review's suspicions (models), on 6a26ea1.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A handed-down phone finished a recovery with no values, and dealt the wrong keys. | Data keys were cached by number alone. | The cache is part of `Reader`, which belongs to one journal's rows. |
| Such a phone stayed so after an upgrade. | It counted keys as held that it had never stored. | Each folder's keys are checked once. A missing one is made again, and so is the index. |
| A save from a 0.5.0 draft's backup was acknowledged, and no recovery could open it. | The backup had another first key than the genesis wraps. | The same check takes the genesis's key, and saves again what only the stray one opens, unless its key has been written since. |
| Nothing told of any of these. | A fact that did not open was passed over. | `unreadable_facts` counts the settled ones, and `status` and `recover` warn. They hold nothing up, since a thief can write them. |
| A short wake left a device unable to read anything. | Reads waited for the key of every settled fact. | They wait only if the index may lack what was shown: it is new, or the folder was behind. Otherwise values say `may_be_outdated`. `view`, conditional saves and orphans still wait. |

**Tests.** `tests/node/behind/keys.rs`, and `tests/formats/drafts.rs` on the draft of the 0.5.0 fixture.

**Cost.** Four small rows on a device, and one read of every key at the first start. The first copies of a stray key's saves count as unreadable for
good. Facts that 0.6.0 passed over are counted only once the index is made again. A deal in which 0.6.0 wrapped the wrong keys stays wrong:
that phone gets the true keys back from its key shares, but a later device only reports the facts.

**Given up.** Fetching old key shares before the backlog, as the only cure for the short wake. A cut between the two would have done the same.
