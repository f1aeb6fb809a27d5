# Checks that demanded "current" or the wait for the home

[`as_of`](../as-of.md) has replaced both.

| Check | Now |
| --- | --- |
| The model `agreement/look_ups.rs` | `word/model.rs`, which also refutes 0.9.0's rule |
| `homeless.rs`, and the tolerance in `tests/hostile.rs` and `planted_bugs.py` | Gone. No failing seed is tolerated. The new checker `as_of.rs` holds each word on the wire to the true time. |
| Tests in `node/sign_in.rs` and `sockets/sign_in.rs` that read `from_current_mailbox` | They read `doubts` and `as_of`. A silent or outdated mailbox or spare is still a doubt. Where nothing shows the removal, `as_of` must be before it, though days have passed and others have woken. |
| Six tests of the wait, with `guardians_hand_over_to_others_only_once_the_home_is_warned…` | They demand that nothing waits. |
| A restart, a pause, an enlarged home or a slow clock voids the words | Words outlast those. `sign_in/words.rs` checks their dates under wrong clocks, and altered or repeated words. |
| `known_issue_a_look_up_doubts_a_relay_that_is_resumed…` | `a_relay_that_is_resumed_with_its_memory_and_its_clocks_hides_no_removal_before_as_of` |
| `known_issue_a_partition_that_moves_keeps_its_guardians_words` | Gone. It compared the store's runs, on which words no longer depend. |
| The cases in `signing-in/` | Each demands that a look-up with the removed key has no `as_of` after the removal. `rolling-upgrade-skips-warning` is now `removal-passes-the-home`, without the warning that it was about. |
| The transcript `recovery.txt` | It has no warnings. |

**A second reading** found the tests as strict as before, with three gaps that are now closed:

- The cases let no day pass, so no new word was due and a missing `as_of` passed too. `removal-passes-the-home` now wakes the two other guardians two days later, and demands an `as_of` from before the removal.
- The test of guardians whose folders are put back had no successor. It is `a_guardian_whose_folders_are_put_back_past_its_closing_gives_no_word`.
- The audit of twins left words out. It now compares them.

A further reading found two gaps, which are closed too. The planted bug `one-mailbox-is-enough` is back, since a silent mailbox is still a doubt.
`spareless-phone-hides-removal` and `look-up-trusts-relay-outside-home` now let two days pass. The first demands an `as_of` from before the removal.
The second demands one from after it at the home, and none at the relays that only one guardian has reached.
