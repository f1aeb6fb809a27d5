# A slow commit is given up on a busy machine

**Found by** CI, on an earlier build of 0.9.0, while `./test-service` ran beside `./test` and other builds.

**How it showed.** `a_cell_with_one_site_confirms_nothing_and_holds_up_no_other` heard "no answer in 2 s" for a commit of 3 s in a whole cell.
Nothing was confirmed wrongly. Two earlier runs, at loads of 110 and 260 on 32 cores, failed 5 and 14 of the service's tests on time-outs and failovers.

**Cause.** By the log, the probe in `patience.rs` could open no new session within its 1.5 s. A stall of the shared disk is a guess.

**What was done.** The product and the test are unchanged. CI runs the service's tests alone again, as it did for 0.8.0, which costs it about five minutes.
Running `./test` under `nice` was not enough. Sessions that stay open for the probe are untried.
