# A late relay sent a founder elsewhere, and her new journal counted as lost

**Found by** CI on a busy machine, where two cases failed in their set-up with "all are founded". 1d6e96e7 made it likely.

**How it showed.** With 600 foundings and relays that were stopped at random for 0.3 to 3.5 s, some wakes ended with `Refilling` in each of four runs, and so did the next wakes of those founders. Nothing was lost, and no answer was wrong.

**Cause.** A founder [gives its genesis as new only once](refill-ends-too-early.md). A genesis waits for a round, and after 1 s a late relay said `Elsewhere`. On the next link the founder said `Outdated`, so the mailbox had a gap until a quorum of guardians had woken.

**Fix.** A link that has given a genesis is shed only once it has been refused.

**Test.** `a_late_relay_keeps_a_founder_whose_genesis_it_can_still_confirm`.

**Cost.** Such a phone waits 2 s at a slow relay, and not 0.5 s.

**What stays.** A genesis that hears `busy` after 2 s, or whose link ends, still opens that gap. The founder cannot know that nobody has taken it, so that is the safe answer. [A crowd's set-up allows for it](../changed-checks/puppets-dial-again.md).
