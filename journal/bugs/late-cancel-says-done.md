# A cancel that lost to a release ended as done

Found by the tester of waits and cancels (a model). It came after 0.6.0, when cancels began to outlast their epoch.

**How it showed.** A quorum had approved a release, of which the owner's phone had not heard. `compact --cancel` ended as `done`, and the values were gone.

**Cause.** The cancel was proposed again in the next epoch, and won there. Nothing looked at what had won in between.

**Fix.** It is still committed, since a deletion or another compaction may wait. But if a release has won since the last epoch that its phone knew of,
it ends as refused. The reason names the release, and says that all else was cancelled.

**Test.** `a_cancel_that_comes_too_late_for_a_release_is_refused`, in `tests/node/cancels.rs`.

**Cost.** Both kinds of cancel are one operation. So a `delete-account --cancel` that a release has overtaken ends in the same way, though the identity is kept.
