# One object that answered 503 was never refilled, and a recovery never ended

**Found by** the tester of clients and connectors (a model). MinIO answers so for an object whose metadata has rotted.

**How it showed.** After 30 minutes, with five guardians waking all the time, the recovery had not ended, and the relay had asked nobody for the photo.

**Cause.** Any 429 or 503 counted as throttling for 30 s, in which no failed read spoke against an object. The object's own failure began those 30 s just before each look.

**Fix.** That rule is gone. A failed read counts if a request beside the object works, whatever the status. Servers throttle by prefix, so that request is throttled too.

**Tests.** `a_read_that_fails_speaks_against_its_object_only_if_others_would_work` ([changed](../changed-checks/one-object-that-answers-503.md)) and the case of this name.

**Cost.** If a server throttles every read of an object for a quarter of an hour, and never that of a missing key beside it, members upload that object again.
