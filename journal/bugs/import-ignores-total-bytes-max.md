# Import ignores total bytes max

**Promise.** P53 (at most 5/4 of `total_bytes_max`), P237, P47.

**Trigger.** The imported relay holds more than the service has room for: 30 MB of waiting mail into 10 MB.

**Expected.** The import stops with `full`, as a merge does. **Came.** `copied`, and the service holds 30,075,584 bytes. The reserve for votes is gone too, so Bob, who was on the service before, cannot finish a rotation in four rounds.

**Cause.** `Import::copy` (import/copying.rs) writes rows without asking the quota. Only `give` in merging.rs does.

**Repeats** 2 of 2. CONTROL=1 (1 MB) passes.

**Cure.** Fail with `DiskError::Full` before a copy that does not fit.

Found by the tester of the operator's tools (a model).

**Fix.** Before each page, a copy checks that all the rest fits. Each page counts as an upload does, so the cell checks it again as it commits.
A copy that does not fit is dropped, and the import refuses with exit code 4 and names the setting. A merge that does not fit now says the same.

**Tests.** `a_mailbox_that_does_not_fit_is_refused_and_takes_no_room`, and the case in tools/cases/operator/.

**Cost.** With a bucket, the store needs room for each whole mailbox that is on its way.
