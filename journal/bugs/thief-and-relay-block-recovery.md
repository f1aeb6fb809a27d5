# A thief and a bad relay can block a recovery (K5, open)

Known before 0.6.0's testers. Test: `known_issue_a_thief_and_a_bad_relay_cannot_block_a_recovery`.

**How it shows.** A stolen device gives each guardian another fork, and their closings name these. While each guardian waits for the others' forks, a
relay hands it junk forks that the thief has signed, until its reserve is full. No guardian can then take the epoch over. With the junk offered by
the device alone, the same test passes.

**Cause.** Until a run reaches the head that a closing names, nothing shows that it leads there. None can be dropped later, since a fact that one
survivor has receipted may be acknowledged, and the room is bounded.

**Tried.** Only to show it. Three tests without a liar did not block a recovery: four thefts in a row, 25 replicas that were each filled
differently, and 24 mailboxes that held only the commits. So the other two forms in docs/guarantees.md have no test.

**Cures that were thought through, and not built.**

| Cure | Why it fails |
| --- | --- |
| Refuse a run that has the awaited position and another hash. | It passes the test, whose forks have one fact. With two, each junk fork ends below the awaited position. |
| Give each relay a reserve of its own. | Each guardian then holds other junk, and its next closing names that. The next take-over needs five such reserves. |
| Drop what no closing names once the reserve is full. | The guardian may have receipted it. And the bad relay fills the room again before the other is heard. |

**The cure that is left** is to prove a fork from its head downwards. The relay would first send the hash of each body, last fact first, and the phone would let a run use the reserve only
if its last fact is among those. That is sound, since a phone then stores nothing from a relay that no closing names, and guardians are not filled. It needs a new message that is
paged and survives short wakes, and rows for the proven hashes. It must also reach through parents to the logs below a base, and serve a guardian that is behind. A fault in any of these blocks
recoveries with no bad relay at all, so it was not begun at the end of a round.
