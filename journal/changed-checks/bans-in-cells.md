# Checks of bans in a cell

A cell's relays [no longer follow lists](../breaking-moves.md), so the checks of lists became checks of orders.
A tester has read them, and found the third and fourth weaker. The old test had a ban that only a cut-off relay knew of, and then its end. In the new one the twins had always counted further, and the model's operator never gave an order up.
That hid [a bug](../breaking-moves.md). `nor_does_it_undo_a_later_one_that_has_changed_nothing` and the model check `an_order_that_was_given_up_undoes_no_later_one` now cover it. The other three are as strict.

| Was | Is |
| --- | --- |
| `a_ban_lasts_until_no_twin_lists_it_and_then_the_mailbox_is_lost` | `any_twin_lifts_a_ban_and_then_the_mailbox_is_lost`, with the same end. |
| `a_ban_ends_though_its_line_went_while_its_relay_was_down` | `a_relay_that_has_missed_an_order_does_not_say_that_the_next_is_obeyed_until_it_is`, for both orders. |
| `nor_does_it_begin_on_the_twins_of_a_relay_that_was_cut_off_all_that_time` | `an_order_that_no_twin_has_confirmed_undoes_no_later_one`. |
| The model's "it ends banned just if a list has it" | "It ends as the last order says". It no longer excuses a disk that was put back. |
| Its refutations without banning again, and without the list on the disk | Those without checking the number, and without the copy. |
