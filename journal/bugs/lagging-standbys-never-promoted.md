# No standby took over if the primary died amid a large write

**Found by** the tester of services (a model).

**How it showed.** The primary's log stalled for 4 s during a restore, and its site then died. Both standbys lacked 9 MB that nobody had been told of, and neither was ever promoted.

**Cause.** Patroni's `maximum_lag_on_failover` is 1 MiB by default. Its `_is_healthiest_node` applies that in quorum mode too, before it counts the quorum's votes. Only those votes protect confirmed writes.

**Fix.** The packaged and the local settings set it to a petabyte. The case now fails over in 21 s. An existing cell needs `patronictl edit-config`.

**Test.** `a_standby_takes_over_though_it_lacks_megabytes_that_were_never_confirmed`. **Cost.** None.
