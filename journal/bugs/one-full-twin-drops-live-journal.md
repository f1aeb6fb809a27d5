# One relay past its limit made the whole cell drop a live journal's saves

**Found by** the tester of cells (a model), on the real programs.

**How it showed.** One twin held over 5/4 of its `total_bytes_max`. A phone that had been put back to a draft asked it for commits only, and all three relays dropped every fact of that journal.

**Cause.** A relay with no room for a deletion's last commit took any member's question for commits only as word of that deletion. The slip then had its twins drop the facts too. A lone relay forgot the mailbox in the same way.

**Fix.** Questions drop nothing. A relay with no room checks the commits that it is given, and drops the facts only if those lead from its last commit to the identity's end.

**Tests.** `a_full_twin_drops_facts_only_on_commits_that_prove_the_end`, and the case of this name. `a_relay_with_no_room_for_the_end_drops_the_data_too` passes unchanged.

**A first fix** needed all those commits in one frame. The tester of the fixes (a model) showed that a full relay which had missed 110 then kept a deleted identity's photo. A link now remembers the last epoch that it has proved.

**Cost.** A full relay checks commits that it cannot store, and keeps one epoch in memory for that link.
