# A metered sleeper shows a renamed value under neither name, if a device of 0.9.0 has used the old one again

**Open. Found by** the tester of values (a model).

**How it shows.** While a tablet sleeps, a draft is renamed, a laptop of 0.9.0 saves under the old name, the new one is replaced by a scan, and a compaction runs.
The tablet shows the draft under neither name until it has an unmetered link. Nothing is lost.

**Cause.** Only an upgraded writer says [where its key was last vacated](sleeper-loses-both-names-if-old-name-is-reused.md), and the compaction drops the whole batch. So nothing tells of the move.
`sleeper-misses-rename-of-earlier-release` has the same cause.

**Cure to try.** A compaction keeps a batch's delete while a live write of its key fails to note the move. It has not been tried.

**Test.** The case of this name is an expected failure.
