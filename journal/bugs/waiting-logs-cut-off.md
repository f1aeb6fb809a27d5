# A device knew of only 16 logs of waiting values

A part of known bug K12, found by reading.

**How it showed.** A device on a metered link got an old data folder back. Its own large save waited on a relay, but so did values in 16 other logs, and it reported the save as lost.

**Cause.** The list of waiting heads was cut off at 16.

**Fix.** It holds as many as a peer can name. Test: `a_large_save_that_waits_is_not_reported_lost_however_many_logs_wait_too`.

**Cost.** About 40 bytes in the journal's summary for each log that waits.
