# A bucket's owner spared its own earlier objects

**Found by** a tester of the bucket's fixes (a model). It came with [the rule on who may delete](../who-may-delete-an-object.md), and was never released.

**How it showed.** One of two cells was renewed, and the operator ran `--mark-bucket`. The renewed cell still never deleted its earlier objects.

**Cause.** The other cell went on writing with the tag that both had had. That put the tag on the list of writers again, and an owner spared all those.

**Fix.** The tags that the marker names beside the owner's are the same store's, and are not spared.

**Test.** `an_owner_deletes_what_another_of_its_own_generations_has_written`. **Cost.** None.
