# Errors for files of settings had the wrong kind or line

Found by the tester of the operator's tools (a model).

**How it showed.** A missing file, or one in UTF-16, exited with 1. A fault under a relay's `[limits]` was put in that heading's line.

**Cause.** `read_text` took every error for the disk's. Merging the limits with a relay's defaults lost their places in the file.

**Fix.** A missing file exits with 3, and one that is not UTF-8 with 2. The limits are first read by themselves.
A fault in the database's password file still counts as passing, so that a relay outlasts its replacement.

**Tests.** `settings_that_are_missing_or_no_text_are_not_a_failure_of_the_disk` and `mistakes_are_named`.

**Cost.** None.
