# Checks that changed with a relay's reserve

The bug is [thief-overfills-relays-and-blocks-recovery](../bugs/thief-overfills-relays-and-blocks-recovery.md).

| Test | Change |
| --- | --- |
| `twins_with_the_bound_of_a_lone_relay_have_no_room_for_a_recovery` | It showed that the model notices a relay whose bound is too low. A lone relay now has the same reserve as a twin. `a_relay_with_room_for_one_source_stops_a_recovery` plants the former bound, and demands the same of one source and of three. |

These changed with [a share and a proof](../a-share-and-a-proof.md).

| Test | Change |
| --- | --- |
| The two `known_issue_a_thief_…_cannot_block_a_recovery` | They must now pass. Their relay was a "source", as guardians were, and is now a `Giver::Relay`. The guardians get each other's facts through an honest mailbox, with real trails, and no longer directly. The bad relay also tries forks of three facts. |
| `a_thief_who_gives_each_replica_other_logs_from_seat_after_seat_…` and the others that use `spread` | A relay's logs reach a guardian only with a relay's rights, and another relay with none. Before, they all had a guardian's. |
| `a_lying_relay_or_guardian_or_a_thirteenth_source_can_stop_a_take_over` | It demanded that a lying relay stops one. `a_relay_that_lies_for_the_thief_stops_none` demands the opposite, and `taking_a_relays_word_for_a_proof_stops_a_take_over` plants the former rule. |
| The model's honest relay | It proves a source's runs before it gives them. |
| `snapshots::messages` | It has `Trace` and `Step` at its end. |

**A second reading,** by the diff and by a model that did not write the change: as strict about the new rule, with three remarks.

- The planted bound now fails the model at the take-over, where it failed at the recovery. So it no longer shows that the model notices the latter.
- The model has no runs with tails, so `a_relay_that_lies_for_the_thief_stops_none` and `a_thief_and_a_bad_relay_cannot_block_a_recovery` show less than their names say. A new expected failure has that attack.
- The guarantees have a new exception: beyond one share, a recovery waits for a relay later than 0.9.0.
