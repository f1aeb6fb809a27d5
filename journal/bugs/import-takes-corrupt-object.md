# An import took a corrupt object

**Found by** the tester of the operator's tools (a model), on the real programs.

**How it showed.** One bit of the first relay's object had rotted, or a killed copy had left part of it. Both imports succeeded, and the service had only that copy of the photo.

**Cause.** The import took any object that was there, or had any bytes. The cell then held those facts, so the second relay's sound copy was left out.

**Fix.** Before a page is sent, each body whose place it gives is read from the service's bucket, or copied there, and checked against its hash. A mismatch stops that mailbox, which the import names.

**Cost.** An import from PostgreSQL reads each object once, where it only listed them. The earlier backup's import does most of that while the old service runs.

**Tests.** `each_body_of_an_object_is_checked_in_either_bucket`, and the case of this name.
