# A yes is final only in a wake

`a_yes_is_held_back_for_its_wait_while_the_app_restarts_and_the_clock_is_set` expected `Approved` from a phone that had not connected since the wait began. That was [the bug](../bugs/final-yes-goes-back-to-waiting.md).

It now waits, with the same restarts, clocks and bounds, until the time that `Waiting` names has come. It demands `Waiting` until then, and `Approved` once the phone has connected.
