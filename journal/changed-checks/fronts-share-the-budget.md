# Fronts share the relay's one budget

`all_fronts_together_hold_a_bounded_amount_and_small_frames_pass_longest` demanded that large frames fill half of 256 MiB, and small ones the other half.
That total is now [the budget](../a-budget-for-links.md) of all links. Half of it may go to what links keep, so large frames stop at five eighths.
The test demands five eighths and three, each within 2% as before. The total is the same.

`a_peer_that_asks_on_and_on_without_reading_is_dropped` piled up answers with 8,000 questions about one journal in each frame. Only the last of those is now answered, so 1,000 such frames left too little unread.
It asks about 2,001 journals in each frame. Both its demands are the same: the link ends within 1,000 frames, and the relay has sent under 5 MiB by then.

`a_bad_description_is_refused_before_anything_is_written` demanded that `init` refuses a relay whose only public port is that for relays. It now writes `admission = "open"` for it, if all relays agree.
`a_relay_that_other_machines_can_bring_phones_is_open_only_if_its_settings_say_so` demands that, and that the relay does not start without it.

**A second reading,** by the diff and by a model that did not write the change: as strict. The total, the 2%, the 1,000 frames and the 5 MiB are unchanged.
The row that the test of bad descriptions has lost was only a few commits old, so no release had that refusal.
