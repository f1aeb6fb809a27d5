# `decline` was refused for a yes that was still held back

Case final-yes-goes-back-to-waiting, found by the tester of clients (a model).

**How it showed.** After the wait's time, and before its next wake, a guardian was told that its yes was final. The wake turned it back to waiting, and it later went out although the person had said no.

**Cause.** The answer that was shown went by the clock alone.

**Fix.** A yes is shown as waiting, and can be withdrawn, until a wake has released it.

**Test.** `a_yes_can_be_withdrawn_for_as_long_as_the_phone_holds_it_back`.

**Cost.** `Waiting` can name a time in the past.
