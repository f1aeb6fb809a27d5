# Mending copies standbys hole

**Promise.** P228; service.md "No row is lost".

**Trigger.** A garbage page of `heads` on the primary, and a page of zeros on the first standby, which gives no error. The second standby is sound.

**Came.** "a damaged table was written anew" from the first. The mailbox and its confirmed note are gone, and the truncation reaches the sound standby too.

**Cause.** `mend` takes the first standby that copies without an error, and checks no count.

**Repeats** 2 of 2. CONTROL=1 (garbage on that standby) passes.

**Cure.** Compare the row count with the other standby's, or for `heads` with `sums.mailboxes`, before the commit. The same count would notice zeroed-page-loses-confirmed-upload.

Found by the tester of the operator's tools (a model).

**Fix.** Both standbys count the table's rows, and only one with the most is a source. If only one answers, it is still trusted. Writes stop for one more read of the table, or until a silent standby's deadline.

**Test.** The case, in tools/cases/operator/.
