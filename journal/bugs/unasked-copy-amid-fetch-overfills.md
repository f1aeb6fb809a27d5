# Gap in 1462e276, plain use: the unasked copy overfills the successor, and every save is `full`

**Promise.** P202, P50; near K28

**Trigger.** Quota 8 MiB. a saves 5 MiB after `succeed`, and that is acknowledged before b first wakes. b holds 5 MiB of its own, and joins with whole syncs.

**Expected, and what came.** The film of b stays pending and takes no room. Instead the journal holds 10.5 of 8.4 MB, and a save of two bytes exits 6 on both devices.

**Cause.** By reading: `node/succession.rs:182` waits while the former journal is fetching, but not while the successor is. So the pass runs as soon as the mark has come.

**Repeats.** 3 of 3. The control passes.

**Cure to try.** Also wait until the fetch of the successor has drained.

Found by the tester of successors (a model).

**Fix.** The unasked pass waits while either journal is being fetched. [The design and its costs](../accounting-by-hash.md).

**Test.** The case alone. The case is in tools/cases/succession/.
