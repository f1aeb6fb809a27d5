# Slow links between the sites sent phones in circles

- **Found by:** the tester of sites (a model), in the new rule of [who serves](../who-serves.md).
- **Showed:** with all three sites 1.1 s apart, a wake took 2 to 9 round trips in place of 1. `/health` failed on one relay after the other.
- **Cause:** any relay with a waiting phone became late, and a twin with none counted as in time, though its rounds were as slow. The phone was shed just before its round ended.
- **Fix:** a relay times each trunk with an echo at each beat. If the round trip to its nearer twin is 0.25 s or more, two such trips are taken off a question's wait before that counts.
- **Test:** `while_all_three_are_far_apart_nobody_moves`. The tester's script times real programs, so it is not among the cases.
- **Cost:** two messages of one byte, four times a second each way on each trunk, but not to a relay of 1f96463d.
  A relay that alone is far, or so slow that its echoes are, is late only by its syncs and refusals, or by longer waits.

| Option | Verdict |
| --- | --- |
| Time the pings | Any word answers a ping, and a busy trunk has none. |
| Count a slow trunk as strain, so that all three are late | The twins' word of that comes too late for the first phone. And a frozen twin would make a sound relay late. |
| Never count a question's wait | A relay that is short of cores would make way only once it refuses. |
