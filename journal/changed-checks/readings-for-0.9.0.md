# Second readings of the checks that changed for 0.9.0

Five models that wrote none of the changes read them, up to 1b45ee02. They found all as strict as before, or stricter, but these.

| Check | What is looser |
| --- | --- |
| `an_unsynced_commit_is_in_both_files…` | After a close it gets the redo. Before, the second file alone had to do. |
| The count of a small save's syncs | It allows two, where P220 promised one. That is the price of noticing a vault's copy after a power cut. |
| `a_new_store_is_small_and_private`, `the_files_shrink…` | Each bound is 12 KiB higher, for copies that lie apart. |
| The tests of hard links | They sleep 50 ms, so a snapshot within one tick of the clock is not covered. Two check nothing without birth times. The sleep also reaches `a_link_to_a_file_of_format_2_that_was_replaced_is_a_copy`, which passed without it. |
| `phones_carry_on_under_a_relays_old_key…` | Its relay gets the first list before the founding, so a late first list is not covered. |
| `a_client_that_stops_amid_a_call…` | It skips the host's signs of life before the reply. |

## How each ended

| Check | Now |
| --- | --- |
| The unsynced commit | It stays, since the vault's redo is the second copy by design. `a_closed_phones_last_saves_outlive_either_file_of_its_log` makes the old demand of a whole phone. |
| The count of syncs | It stays at exactly two. One would bring back [a copy that passes for the vault](../bugs/unsynced-name-hides-a-copy.md). |
| The sizes of a store | They stay. The first is exact, and the second has the same 4 KiB above it as before. |
| The hard links | The test of format 2 sleeps no more. Without birth times, a link must give the known wrong answer, where any would do. The snapshot that is upgraded first still needs birth times, and a tick. |
| The relay's old key | It also runs with a late first list. The wake must fail until a quorum has woken, and then meet all the same demands. |
| The client that stops | There may be no more signs of life than the time that has passed allows. |

`recovers_past_a_film` and `an_empty_former_journal_is_no_proof_that_all_is_copied` changed later, and have had no second reading.
