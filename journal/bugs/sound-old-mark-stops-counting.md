# REGRESSION of 1462e276: a sound mark of 0.8.0 stops counting, and the advised `succeed` brings back deleted values

**Promise.** P199, P20, P96

**Trigger.** Under 0.8.0, b loses its data folder before its only pass, so its mark is in stream 1. The successor is finished. A copied value is deleted and compacted, b fetches the journal afresh, and all upgrade.

**Expected, and what came.** Nothing changes. Instead both devices say `has_uncopied`, b has 2 pending facts, `wait` times out, and `abandon --former` says to run `succeed`. That brings the deleted values back as acknowledged. The false status needs no second fetch.

**Cause.** `node/owner/copying/marks.rs:129` takes any first mark of a further device in a stream above 0 for one that overtook a pass. A compacted copy is in no fresh index, so rely_on_copies does not know it.

**Repeats.** 3 of 3. The control passes, and so does 0.8.0.

**Cure to try.** What only a distrusted old mark covers becomes a value in doubt, and is never copied as a value.

Found by the tester of successors (a model).

**Fix.** Once a compaction has been released in the successor, its marks of 0.8.0 count as they did under 0.8.0. Before that, every copy is still in the history, so the advised `succeed` copies nothing twice. It is still needed once. The case is in tools/cases/succession/.
