# A bucket that refused every value was called up

**Found by** the tester of connectors (a model).

**How it showed.** With one waiting photo, `kinfold_bucket_up` went back to 1 for 8 s in every 128, so its alert never fired.

**Cause.** A refusal was forgotten after 120 s, and hauls had come to pause for 128.

**Fix.** Both come from one bound, and a refusal lasts three of the longest pauses.

**Tests.** `a_refusal_outlasts_the_longest_pause_of_the_haul_that_waits` and the case of this name.

**Cost.** After a refusal that nothing tries again, the metric stays at 0 for 384 s in place of 120.
