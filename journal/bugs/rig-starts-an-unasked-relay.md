# A test of a failover failed now and then, because its rig started a relay

**Found by** CI, on an earlier build of 0.9.0, beside a loaded `./test`.

**How it showed.** In `a_replaced_primary_passes_no_barrier_and_only_a_cell_that_went_back_is_renewed`, the swap on the current head lost.

**Cause.** The test takes the settings of two relays, and runs none. But `set_site` started every server of the site, also a relay that only had settings.
Once the cut healed, that relay took the lease and swept the test's mailbox, which swaps its head. The test was mostly quicker.
A wait of 10 s before the swap showed the failure. The head then had the same generation and a count of 3 for 2, so the first guess, a false renewal, was wrong.

**Fix.** `set_site` starts only servers that have run. The product is unchanged, and so is what the test demands.

**Test.** That test now also checks that no relay has run.
