# Checks that changed when pushes moved into the store

The arguments are in [pushes-on-a-service.md](../pushes-on-a-service.md) and [what-two-pushes-allow.md](../what-two-pushes-allow.md). All are in `relay/waking/`.

| Test | Change |
| --- | --- |
| `a_push_that_is_given_back_spends_no_turn` | Now `a_push_that_was_not_delivered_spends_no_turn`. It also demands the provider's wait and a doubling backoff, where a push was due again at once. |
| `the_second_relay_pushes_only_if_the_first_push_was_lost` | Now `the_second_push_follows_only_if_the_first_was_lost`, for a service too. |
| `a_guardian_rests_between_saves_but_not_for_an_agreement` | Now `a_guardian_waits_for_its_beat_between_saves_but_not_for_an_agreement`. The rest of 15 minutes after a wake is gone, since it would cost a write for each wake. `a_busy_guardian_is_pushed_evenly_and_costs_few_writes` checks the spacing that it was for. |
| `after_a_restart_the_pushes_for_saves_are_spread_over_an_hour` | Now `after_an_outage_the_pushes_for_saves_are_spread_over_the_beat`, with the same bound, for the pushes that are overdue. A restart forgets nothing, so a new save need not wait. |
| `strangers_and_saves_leave_room_for_agreements` | Strangers' links now take no room at all, so 80 phones are pushed where 40 were. |
| `the_turns_of_all_relays_add_up_to_the_budget` | A phone's hour is now 7.5 s longer than the period. The sum is the same. |

The hostile simulator's checker of the budget counts across wipes and restores of the store. `known_issue_a_phones_budget_outlasts_a_wipe_of_the_store` is now an ordinary test,
which also demands that pushes begin again.

## Pushes in cells, and providers

These changes were not listed with their commits. A second reading found them in the diffs, and ran nothing. None is an exemption.

| Check | Change | Verdict |
| --- | --- | --- |
| `known_issue_a_cell_keeps_each_phones_budget_of_pushes` | It must pass on the same seeds, and reach a second push, a dead site, a site that is put back and a wrong clock. | Stricter |
| The simulated relays' seeds for pushes | They were the count of openings, and now have the host's number too. This came after 35 of 120 seeds had failed. | Looser with a sound reason. Real relays draw theirs at random, and the cure is also in the product, whose claims now have the site in their numbers. No run shows that this cure suffices by itself. |
| `answers_mean_what_apple_says` | `BadDeviceToken` had to be anything short of `Dead`. It must now be `Rejected`, for an hour. | Stricter |
| The model of pushes, and the tests' service | One field has a new name, and one is new. | As strict |
