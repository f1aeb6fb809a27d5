# A twin that could not reach the bucket grew past its limit

- **Found by:** `fleet hostile --cells --kind buckets`, with the seeds 31000055, 31000186 and 41001385.
- **Showed:** a relay with a limit of 256 KiB held up to 451 KB.
- **Cause:** a twin took all that another had, and those that had moved their bodies to the bucket had room for more.
- **Fix:** [it takes no chunks beyond its reserve, and takes their places later](../objects-in-cells.md#a-twin-that-hauls-late).
- **Test:** `a_twin_that_cannot_haul_stays_within_its_limit_and_takes_the_places_of_the_rest`.
- **Cost:** that relay answers `busy` for the mailbox meanwhile. [A smaller excess](small-relay-passes-its-limit.md) had another cause.
