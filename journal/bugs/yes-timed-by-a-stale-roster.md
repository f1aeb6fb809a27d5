# A yes was timed by another generation's roster

Cases: wait-skipped-by-stale-guardian and request-for-future-generation. Found by the testers of agreement and recovery and of access and privacy (models).

**How it showed.** A guardian that had not woken since a waiting period was set gave its yes at once. A request for a later generation sat out the wait where the owner could not see it, and won at the next guardian change.

**Cause.** A yes was timed by the roster that the guardian held, whatever generation the request was for.

**Fix.** A yes to a request for a later generation is not timed, and can be withdrawn, until the guardian holds that generation. Then it passes the request on, and the wait begins. Such a yes that 0.6.0 had timed is untimed again.
Within a generation the waiting period cannot change, so no other answer depends on a stale roster. A yes to any other question fits one proposal on one prior state.

**Tests.** `a_guardian_that_has_not_heard_of_a_waiting_period_keeps_to_it` and `the_wait_of_a_request_for_a_later_generation_begins_when_the_owner_can_see_it`.

**Cost.** Such a guardian's wait begins at its next wake.

**A third case,** wait-runs-before-request-is-passed-on, was found by the tester of seats and agreement (a model). A yes that was given offline sat out the wait before any stance named the request. It is now timed only once one does.
Test: `a_waiting_period_begins_only_when_the_request_is_passed_on`.
