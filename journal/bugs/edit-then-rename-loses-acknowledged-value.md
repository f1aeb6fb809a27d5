# An edit, a rename and a reuse of the name lost the acknowledged version

**Found by** the tester of the clients' record (a model), on the real programs.

**How it showed.** A tablet edited an acknowledged document and renamed it, and both stayed pending. A note under the old name was acknowledged first. A recovery had the document under neither name.

**Cause.** The rename's delete spared only the latest value, which was the pending edit.

**Fix.** A write leaves to a batch all that its delete ends, by [the one rule](../one-rule-for-values.md).

**Test.** `an_acknowledged_value_outlasts_its_pending_edit_and_rename`.

**Cost.** A write walks those of its key that it does not descend from.
