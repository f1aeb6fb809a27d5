# Checks that changed with dated invitations, waiting deals and errands

The rules are argued in [dated-invitations.md](../dated-invitations.md), [deals-wait-for-everyone.md](../deals-wait-for-everyone.md) and [errands.md](../errands.md).

## Deals

Each of these had a guardian sleep through a deal that kept it, and expected the deal at once. Their assertions are the same.

| Test in `tests/node` | Change |
| --- | --- |
| `agreement/leavers.rs`: `commit_with_a_lost_photo` and the four that now use `agree_alone`. `a_guardian_that_has_not_heard_of_a_waiting_period_keeps_to_it`. `a_guardian_that_lacks_what_exists_nowhere_is_seated_afresh`. The four about an acceptance that holds up no later change. Two about leavers in `waits.rs`. `a_guardian_that_answered_no_recent_challenge_still_gets_its_share`. | One or two weeks pass, in which the sleeper still sleeps. |
| `a_deal_uses_no_key_that_a_sleeping_guardian_has_dropped` | The same. The two sleepers now wake only after the deal is done. |
| `a_yes_counts_only_once_the_owner_could_see_the_request_for_the_whole_wait` | The change is proposed a week before the steps, and its step gives the yeses. The test looks only at the recovery's question. |
| Two about used-up logs in `bounds.rs`, and two about witnesses in `wakes/refills.rs` | The sleepers wake once to confirm their shares, before any yes. |
| `a_recovered_or_added_device_has_seal_keys_after_one_wake_of_each_guardian` | It asked for a proposal after a quorum's wakes, which the rule now forbids. |
| `a_deal_shuts_out_the_old_vault_of_a_guardian_that_has_slept_since_the_devices_seat` | It was an expected failure that waited for the proposal while the guardian slept. It now asserts that there is none until the guardian wakes. |

The hostile simulator's calm calls a trial stuck after 24 rounds. If a deal is open then and a guardian has failed, it now lets 8 days pass and gives 24 more, twice at most.
The new `deals` checker fails any approval that comes early.

## Invitations and revocations

| Test | Change |
| --- | --- |
| `it_is_delivered_again_after_the_mailboxes_were_wiped_and_in_the_end_once_a_day` | 59 days of delivery in each wake, where it had 29. |
| The two about a seat that is given long after the removal | They used an acceptance of 40 days, which is now refused. The ward founds on day 29, and stays offline until day 59 or 70. |
| `one_that_is_cut_short_before_that_has_not_caught_up` | Gone. It allowed a short wake to miss the revocation, and its neighbour now demands the revocation in the same wakes. |
| The two of `Rationed` | Gone with it. `notes_take_turns_so_that_a_thousand_of_a_thiefs_keep_no_other_out` runs on whole nodes. |
| `someone_who_was_invited_as_a_friend_cannot_answer_as_a_device` | Stricter: the draft has invited a device too, and a founded identity is tried as well. |
| `snapshots::tokens` | Old invitations and acceptances are compared without terms, and those of 0.7.0 are read too. |

## Cases on the real programs

The replacements are in `tools/cases/`. In each, guardians who stay slept through the proposal, so the change never won and the set-up failed.

| Case | Change |
| --- | --- |
| `agreement/promoted-friend-leaves-early`, `agreement/reseated-guardian-erases-old-seat`, `seats/wait-skipped-by-stale-guardian` | Those guardians wake once before any yes. Triggers and demands are the same. |
| `upgrades/unready-on-other-relay-is-missed` | It was an expected failure, and passes unchanged. Its second program is that of 0.6.0. |
| `seats/unseated-phone-cannot-drop-copy` | Only its control changes, for another rule: a seated guardian that resigns now keeps its copy until it is replaced, so the control passes `--drop`. |
