# A metered sleeper shows a renamed value under neither name, if a device of 0.9.0 has used the old one again

**Found by** the tester of values (a model).

**How it shows.** While a tablet sleeps, a draft is renamed, a laptop of 0.9.0 saves under the old name, the new one is replaced by a scan, and a compaction runs.
The tablet shows the draft under neither name until it has an unmetered link. Nothing is lost.

**Cause.** Only an upgraded writer says [where its key was last vacated](sleeper-loses-both-names-if-old-name-is-reused.md), and the compaction drops the whole batch. So nothing tells of the move.
`sleeper-misses-rename-of-earlier-release` has the same cause.

**Fix.** [Silence now proves nothing](../a-sleepers-view.md). That page has the cost.

**Tests.** `a_sleeper_waits_if_an_earlier_release_has_used_the_old_name_again`, and both cases.
`a_metered_sleeper_shows_the_edits_of_a_note_that_was_never_renamed` guards against waiting for too much.
