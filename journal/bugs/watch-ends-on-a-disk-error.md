# `watch` ended when the disk filled up

**Found by** the tester of the command line (a model), as a lead.

**How it showed.** `watch` exited with 1 while the disk was full, and took the phone offline with it, though `serve` carries on.

**Cause.** It reads the journal's status to word each event, and gave up if that failed. It also fails if the journal has gone since the event.

**Fix.** It reports such an event as `missed`, which tells a reader to look again, and goes on. A host that has stopped still ends it.

**Test.** `an_event_whose_status_cannot_be_read_is_reported_as_missed`. **Cost.** None.
