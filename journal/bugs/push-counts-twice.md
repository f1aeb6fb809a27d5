# A push that took two ways was counted twice

**Found by** the tester of connectors (a model), by reading.

**How it showed.** With both `url` and `command`, all pushes seemed delivered while one of the two was dead, so `KinfoldPushesFailing` stayed silent. A push to the library's callback never counted as delivered.

**Cause.** Each queue counted for itself.

**Fix.** A push counts once, when it has ended, and as delivered only if each of its ways has taken it.

**Test.** `a_push_that_takes_two_ways_is_not_counted_as_delivered_if_one_fails`.
