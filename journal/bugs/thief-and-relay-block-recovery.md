# A thief and a bad relay can block a recovery (K5, open)

Known before 0.6.0's testers. Test: `known_issue_a_thief_and_a_bad_relay_cannot_block_a_recovery`.

**How it shows.** A stolen device gives each guardian another fork, and their closings name these. While each guardian waits for the others' forks, a
relay hands it junk forks that the thief has signed, until its reserve is full. No guardian can then take the epoch over. With the junk offered by
the device alone, the same test passes.

**Cause.** Until a run reaches the head that a closing names, nothing shows that it leads there. None can be dropped later, since a fact that one
survivor has receipted may be acknowledged, and the room is bounded.

**Tried.** Only to show it. Three tests without a liar did not block a recovery: four thefts in a row, 25 replicas that were each filled
differently, and 24 mailboxes that held only the commits. So the other two forms in docs/guarantees.md have no test. No cure has been attempted.
One to try is to fetch a named fork from its head downwards, so that each fact is known to be wanted before it is stored.
