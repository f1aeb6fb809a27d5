# Revocations are delivered in each wake

`it_is_delivered_again_after_the_mailboxes_were_wiped_and_in_the_end_once_a_day` demanded that a day's second wake delivers nothing after 60 days. That was
[the bug](../bugs/late-seat-is-revoked-a-day-late.md). The test now ends in `in_each_wake_for_good`, and demands a delivery in each of the same 140 wakes.

The model `tests/agreement/revocations.rs` can now run with no stolen guardian. Its two earlier runs have the same properties and the same numbers of states as before.
