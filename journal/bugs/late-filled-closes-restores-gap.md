# A `Filled` from before a restore counted for the restored mailbox

Found by the tester of the clients' record (a model).

**How it showed.** A guardian's `Filled` was held up while `service restore` ran. Two guardians who lacked an acknowledged note then completed the quorum, and the tablet's `sync` succeeded without it.

**Cause.** `Filled` names no state of the mailbox, and a service's links outlast a restore.

**Fix.** The mailbox notes the [term](../guardians-vouch.md) in which it last answered each link. A `Filled` in another term only has that phone compare again.

**Test.** `a_guardians_word_from_before_a_restore_does_not_count_after_it`.

**Cost.** One more comparison for each phone that is online when a mailbox is lost.
