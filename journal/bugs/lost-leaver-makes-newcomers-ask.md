# Space does not come back unasked if a replaced guardian is lost

**Found by** `fleet hostile --kind months`, seed 5125, on an earlier build of 0.9.0. It breaks P51, and is open. Nothing is lost.

**How it shows.** Guardians are replaced during a compaction's wait, and one leaver never wakes again. Both devices consent, but each newcomer needs its person's yes.
If the quorum needs a newcomer, the values stay until the owner has read her code to it. Later waits end unasked.

**Cause.** It is the cost of [the fix for a newcomer that approved what its predecessor had declined](newcomer-reviews-before-it-hears.md). That bug destroyed data, so the fix stays.

**Why no rule ends it.** Three of five guardians are replaced. In one history a leaver is lost, and the two who stay sleep. In the other, those three have said no, and their words have not arrived.
The newcomers hold the same in both. If they approve in the first, they destroy in the second what three noes had stopped.

**Tests.** `known_issue_space_comes_back_unasked_though_a_replaced_guardian_is_lost`, and its control `space_comes_back_unasked_after_most_guardians_are_replaced`.
