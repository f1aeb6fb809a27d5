# A device that was added again became readable with no event

**Found by** the tester of repairs (a model). It is open.

**How it shows.** A removed device accepts an invitation before it has heard of its removal, and is then invited again. Reads answer `busy` until it has its seat.
Then they work, but `watch` says neither `changed` nor `missed` (P95).

**Cause, by reading.** The first acceptance keeps `device.ready`. So `become_ready` returns early, and emits nothing.

**Cure to try.** Set the reader's `has_refused` on every refusal in `check_readable`. It has not been tried, since it adds events after every other kind of refusal too.

**Test.** `known-issues/cases/stalls/reseated-reads-with-no-changed.sh`, which is expected to fail.
