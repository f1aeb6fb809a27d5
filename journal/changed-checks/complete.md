# Checks that changed because only guardians can say that nothing is missing

The arguments are in [only-guardians-know.md](../only-guardians-know.md) and [a-wards-mailboxes.md](../a-wards-mailboxes.md). No seed, limit or timing changed.

| Check | Change | Why it is as strict |
| --- | --- | --- |
| `facts_that_no_handover_opens_do_not_stop_a_recovery`, and `forget_handovers` beside it | They also clear the vault's note of the handovers. | They stand for a deal of 0.6.0, whose guardians never held any. With the note, the same story is `a_recovery_waits_for_handovers_that_its_relay_does_not_offer`. |
| `a_stance_that_overtakes_a_lost_commit_still_says_yes_to_the_recovery_that_won` | The list that leaves a guardian one relay is a signed one. | Only the set-up changed. With an unsigned list the guardian keeps both. |
| `a_journal_from_before_passes_keeps_its_mailboxes_and_a_later_one_gets_none` | A guardian that is given another relay has caught up, where it had the shortfall `Refilling` or `NoPass`. | It is now level with its ward's relay, which it keeps. The test still demands `NoPass`, as excused, and that the new relay holds the journal only if it may. |
| `new_downtime_has_30_days_of_its_own` | It also asks a guardian. | Stricter. Time no longer matters to the device that it asked. |
| Three `known_issue_` tests: a guardian's own relay, a new app, and withheld handovers | They are ordinary tests, in `wakes/wards.rs` and `story/handovers.rs`. | They pass. |
| `an_upgraded_guardian_needs_no_handovers_of_the_deal_that_it_finds_but_of_the_next` | It is `a_guardian_needs_no_handovers_of_a_deal_with_an_old_closing_but_of_the_next`. A closing in the commit marks the deal as old, where a flag in the vault did. | Only the set-up changed. The flag also excused new deals. |
