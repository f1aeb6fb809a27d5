# A device showed its data before the handovers had come

Case recovery-done-without-peppers, found by the tester of the peppers (a model). [Their fix](dealer-keeps-the-secret.md) caused it.

**How it showed.** A recovery said `done`, and showed an older value until a longer wake.

**Cause.** In an epoch that began under 0.6.0, a guardian that has lost its folder gives its key share again, now with a pepper. One device then writes with peppers, and another
deals without them. The new phone has the key from that wrap, so it took the fact for junk. The handovers have the peppers, but they are statements of an old epoch, which come last.
A thief's false wrap opened the same window, and so did a lost data folder, where a settled value went back.

**Fix.** A settled fact that does not open, under a key from before the last deal, counts as waiting for its key. A recovery does not end, a new index is not shown,
a conditional save is `busy`, and `keys_wait` is true. The wait ends once the device has tried a quorum's handovers for every deal.

A deal of 0.6.0 may never get those, and a thief can write junk. So the wait also ends once a peer with no gap has sent all its statements. The device notes that for each deal,
and does not wait again (`owner/wraps/handovers.rs`).

**Tests.** In `node/fuzzing/story/handovers.rs`: `a_recovery_that_holds_facts_which_do_not_open_waits_for_the_handovers`,
`a_device_that_has_lost_its_folder_waits_for_the_handovers_though_its_relay_is_wiped` and `facts_that_no_handover_opens_do_not_stop_a_recovery`.
`every_quorum_of_handovers_gives_the_true_key_and_no_fewer_give_any` expected an empty answer from too few handovers, and now expects `busy`.

**Cost.** One row. A device that holds such a fact and lacks handovers needs one whole wake after an upgrade, a repair or a deal. After its relays were wiped, a quorum of guardians must wake first.

**Left.** If the relay does not offer the handovers and passes for current, the recovery still ends without those saves, and counts them in `unreadable_facts`. They show once the handovers
come (`known_issue_a_recovery_waits_for_handovers_that_its_relay_does_not_offer`). That takes a bad wrap and also a bad relay, or a quorum of guardians that all lack the handovers.

**Given up.**

- Waiting for a quorum of handovers whatever the peers say. No commit shows which release made it, so one junk fact after a deal of 0.6.0 could block every recovery for good.
- Letting each guardian say whether it holds them. The one that said so may then be lost, with the same result.
- Comparing peppers when a device checks a wrap. Any two quorums' peppers differ, and only a new deal with yeses would mend it.
