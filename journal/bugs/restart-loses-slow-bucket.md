# A restarted relay never found a slow bucket again

**Found by** the tester of connectors (a model).

**How it showed.** A bucket took 1.7 s over each request, and served photos. After a restart the relay called it down for as long as it was that slow.

**Cause.** The listing of the markers and the get of one shared a wait of 3 s.

**Fix.** Each request has its own wait. A listing that was late once gets 15 s, by the rule that objects already had.

**Tests.** `a_search_for_the_marker_that_was_late_once_waits_longer` and the case of this name.

**Cost.** None.
