# A trial restore deleted the original's objects

**Found by** the reader of the manual's warnings (a model). **Case:** `tools/cases/buckets/copy-deletes-originals-objects.sh`, which fails on 0.8.0.

**How it showed.** A copy of a relay's folder ran on the same bucket and forgot a mailbox. It deleted the objects that the original named. So did an empty folder with the same key.
The tester of services (a model) found a third way: running relays deleted the objects of a wiped cell whose restore was under way.

**Cause.** The marker named a key, and not a store. Each store took all objects without a note of its own for strays.

**Fix.** An object's name shows the generation that wrote it. A store deletes others' objects only if it owns the bucket, and their writers have been declared gone.
[Why this design](../who-may-delete-an-object.md). A new data folder now draws its number, which was always 0.

**Tests.** `a_store_and_its_copy_spare_each_others_objects_until_one_is_given_the_bucket` and `the_objects_of_0_8_0_belong_to_the_store_that_was_not_copied_since`.

**Cost.** After a real restore, a `renew` or a move of the folder, earlier objects are deleted only once the operator has run `--mark-bucket`. A warning and an alert ask for that. Saves pay nothing.

A block-level copy has the original's generation, and so [its own cure](block-copy-deletes-originals-objects.md).
