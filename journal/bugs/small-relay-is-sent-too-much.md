# Members sent a small relay the same backlog again and again

Found by the hostile simulator: `months` seed 7330019, at 28c1944 and 731df12. Later commits gave that seed another course. With relays of 256 KiB forced on the `months` seeds 0 to 199, 12 of them showed it.

**How it showed.** Over 1,000 frames were sent in 20 s, after every call had ended and all members showed one state. Both relays had 256 KiB, a tenth of the journal. The mailboxes gained about two chunks at each
step, and at each step every member sent all the rest of the journal. No answer was wrong and nothing was lost.

| Cause | Fix | Test in `forgetting.rs` |
| --- | --- | --- |
| A mailbox forgot a fact only after each member had asked again, so the next run never had room. | It keeps each member's last question if that offered a backlog, and applies it to the facts as they arrive. | `members_refill_a_small_relay_without_sending_the_journal_again_and_again`: 49 copies before, and 4 now |
| The same for logs that a base has retired, which no member names. | A question with a later base counts as an offer too. | `logs_that_a_base_has_retired_pass_through_a_small_relay_in_one_go`: 33 copies without this |
| While a base or a closing's facts were awaited, `full` never ended a gift, since later runs might fit the reserve. | Chunks that do not fit a relay's reserve either end it. | `a_recovery_through_a_small_relay_costs_each_guardian_only_a_few_copies`: 12 copies without this, and 8 with it |
| A relay under 1 MiB has no room for a run before it is nearly full. It then kept the facts that waited for a refill, and those kept the refill out for good. | One that is over half full and has no room for a run drops them, and asks its listeners. | `a_pending_value_does_not_keep_a_refill_out_of_a_relay_that_is_only_half_full` |

**Why it is safe.** A kept question gives the answer that the same question would give if it came again, by the same code. It counts only while its member listens, and only until that member asks again.
A member that lacks a forgotten fact after all has the mailbox start again, as before.

**Cost.** A loaded mailbox keeps the tips of each member that has offered a backlog, and they count against the relay's cache. If a member lacks the facts, the journal still passes in steps, and each step wastes at most
one window for each giver. No format changes.

**Tried and given up.** A phone gave a mailbox that had said `full` only the next four chunks of each log. The members still sent the journal 15 times.
