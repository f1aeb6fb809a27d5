# The test's rclone starved its own requests

**How it showed.** On a busy machine, `photos_go_through_rclone_and_outlast_an_outage_and_a_loss` once waited in vain for photos to leave the store, and rclone's deletions often ran out of time.

**Cause.** The test ran rclone 1.73 with `--dir-cache-time=0`. Each folder's cleaning timer then fires without a pause, and holds the locks that requests need.
A dump showed that goroutine numbers had passed 2.7 million within seconds, with cleaners waiting in `Dir.ForgetAll`.

It shows with no relay. A script made rounds of five puts and gets under `k/objects/aa/j/`, and then five deletes at once:

| `--dir-cache-time` | Outcome |
| --- | --- |
| 0 | A request hung in the first round, in 3 of 3 runs. |
| 1 ms | 174 rounds in 6 s, with no failure |
| 100 ms | 176 rounds in 6 s, with no failure |

Each request that runs out of time marks the bucket as down, so nothing leaves the store. The failed run left no log, so that this was its cause is an inference.

**Fix.** The test gives 10 ms. None of its limits has changed.

**Also found by reading.** A journal has one back-off for all its work, so a new photo waited up to 128 s because listings or deletions had failed.
New chunks now end that pause. `a_new_photo_leaves_the_store_at_once_though_listings_have_long_failed` tests that.
