# A recovery won though the owner could never see its request

Cases offline-yes-outlasts-lost-request, second-request-hides-that-wait-was-unseen and dead-mailbox-counts-as-holding-request, found by the tester of clients (a model). The last two rows were found by reading.

**How it showed.** Three guardians said yes to a thief, the owner saw nothing for the whole wait, and the thief won.

| The request was hidden, and | Why the guardian did not notice |
| --- | --- |
| The yes was given between wakes | Its wait began on another guardian's stance, which it did not watch. |
| It was handed a second request, or lost its data folder | It forgot who had held the first. |
| One mailbox was wiped, and the other dead | Not every holder had shown a lack. |
| Another member refilled the mailboxes first | None had. |
| The only mailbox was down | Nothing was lost. |

**Cause.** The wait ran by the clock unless the guardian saw a loss. So each missing message counted for the thief.

**Fix.** [Only time with proof counts.](../a-wait-needs-proof.md) That page has the cost, and what is left.

**Tests.** `tests/node/consent/waiting_period.rs`.

**Left.** `known_issue_a_wait_outlasts_three_wipes_that_each_hide_the_request_for_all_of_it` and `known_issue_a_wait_stands_still_while_the_only_relay_is_cut_off_unnoticed` each have [two histories that look the same](../a-wait-needs-proof.md#what-it-does-not-do).
