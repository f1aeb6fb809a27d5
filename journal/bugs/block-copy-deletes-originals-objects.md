# A block-level copy deleted the original's new objects

**Found by** the fixer of [the trial restore](copy-deletes-originals-objects.md) (a model). **Case:** `copied-cell-deletes-originals-objects`.

**How it showed.** A cell is copied with its files, and started without `service renew`. Ann uploads a photo to the original. A ban on the copy deletes its object.

**Cause.** Both have the same generation, so each took the other's objects for its own strays.

**Fix.** Before each object, a relay leaves a stamp in the bucket, of a moment that its store has recorded. A store that finds a stamp from outside its history deletes nothing.

| Given up, by argument | Why |
| --- | --- |
| Heartbeats in the bucket | They trust clocks, and lapse once the original stops. |
| A tag for each run | The copy knows the run that was under way, and that one goes on writing. |
| Deleting only objects whose notes the store has had | A forgotten mailbox has no notes, and relays of 0.8.0 would keep none. |

**Tests.** The case, `a_block_level_copy_and_its_original_spare_each_others_objects_until_one_is_given_the_bucket` and `a_store_that_has_restarted_deletes_its_objects_and_keeps_few_stamps`.

**Cost.** One more small put and delete for each object, and the upload waits for that put. A separate relay also syncs a small file. Each round of deletes lists the stamps.
After a trial that has written an object, or once a disk's snapshot is put back, nothing is deleted until `--mark-bucket`. The usual warning and alert ask for that. Relays of 0.8.0 and imports leave no stamps, and heed none.

**What stays.** Until the original writes another object, the copy deletes the shared objects that it drops. In one history the original has crashed and restarts, and must delete a deleted identity's objects.
In the other it is stopped, and the copy starts. Both read the same disk and the same bucket.
The test is `known_issue_a_block_level_copy_spares_the_objects_of_an_original_that_has_written_none_since`.
