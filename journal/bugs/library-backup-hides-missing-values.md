# The library's backup did not say that values were missing

**Found by** the tester of clients (a model), by reading.

**How it showed.** A metered device's backup lacked large values. The program said so, but an app could not tell from `backup`.

**Cause.** Only the program looked at the phone's status.

**Fix.** The summary has `may_be_outdated`, as of the moment that the backup shows. The program and the summary use one rule.

**Test.** `a_metered_device_says_that_its_values_may_be_outdated_until_the_large_ones_have_come`.
