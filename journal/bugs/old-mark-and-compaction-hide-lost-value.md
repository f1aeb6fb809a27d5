# Any compaction let an old mark account for a value that was never copied

**Found by** a tester of the successors' [new rules](../accounting-by-hash.md) (a model), on the real programs.

**How it showed.** A founder of 0.8.0 had left out a value under a thief's orphan. It counted as pending after the upgrade, but only until an unrelated film was compacted.

**Cause.** The founder's first mark stood in for a tally of all that it covers.

**Fix.** It does so only for a value that no write which is not firm may have hidden. Any other is in doubt. Asking which bodies are gone would only have moved the loss to the first compacted copy.

**Test.** The case in tools/cases/succession/.
