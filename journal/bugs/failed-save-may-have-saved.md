# A failed save did not say whether it may have been kept

Known bug K60, found by reading the manual (a model).

**How it showed.** A `put` whose vault write failed gave the same error and exit code as one that had saved nothing. The next opening kept the value. A `put` through a `serve` that did not answer in time
even exited with 5, which promises that nothing was stored. So could a `put` that had saved, and then failed to read its state.

**Cause.** The error of the flush, or of the socket, was passed on as the save's.

**Fix.** `Handle::save` notes whether the call has run. Any failure after that is `Error::Unknown`, and exit code 8. So is a save to which the phone's host gives no answer. Any other error of a save means that nothing was saved.
The bindings set `may_have_saved` in `Disk` and `DiskFull`. A variant of its own would pass by the handlers that apps have.

**Tests.** `a_streamed_value_fails_with_the_cause_of_a_flush_that_failed`, `a_save_that_gets_no_answer_in_time_is_unknown_and_not_busy`, and `tools/cases/disks/errors-name-what-is-unknown.sh`.

**Cost.** One more variant and exit code. A small save on a full disk is `unknown` too, since the store may have had room and the vault none.
