# A wake never ended after one late answer

**Found by** the tester of limits (a model).

**How it showed.** A service answered after 1.2 s. Each later wake of that phone lasted until its time was up.

**Cause.** The phone had dialled a second address, and dropped that connection unused. Its first record stayed counted among the bytes to send, so the phone was never idle.

**Fix.** A connection gives its bytes back when it is dropped, whether or not it has run.

**Tests.** `a_dial_that_is_no_longer_needed_leaves_nothing_to_send`, and the case of this name.

**Cost.** None.
