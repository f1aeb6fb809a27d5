# Imports go into cells

An import into PostgreSQL is gone, and with it the record in each mailbox that these checks tested.

| Was | Is |
| --- | --- |
| `kinfold-core/tests/node/imports.rs` | `relay/twins/tests/imports.rs`, and `kinfold-cli/tests/cli/imports/` on real processes |
| `tests/service/import.rs` | `tests/cli/imports/relays.rs`, with the same fixture of 0.7.0 and the same folders of 0.5.0 and 0.6.0 |
| `an_import_amid_a_refill_takes_the_bodies_of_the_values_that_wait` | `a_save_that_waited_for_a_refill_comes_across_once_the_cell_has_what_it_follows` |
| The import's half of `only_the_first_relay_of_a_service_marks_a_bucket` | The unmounted bucket in `the_wait_ends_only_once_all_is_in_and_no_later_import_vouches` |
| Nine cases in `tools/cases/operator/` | The same in `tools/cases/imports/`, against a cell. `repeat-import-after-upgrade` is now `repeated-import-revives-mailbox`, and both imports are this release's. |
| `lift-by-0.8.0-is-banned-again`, `new-cell-forgets-unknown-past` | None. Both were about what 0.8.0 had not noted in PostgreSQL of its own imports. |

Three things were checked and no longer hold:

- A trimmed mailbox was copied row by row. Now it comes across only if the cell has the facts that it had let go.
- A phone's stamp from an old relay showed that the imported folder had been put back. A cell ignores stamps, so `--copy final` is believed,
  and so is a relay's log whose last records have rotted, which looks like a torn write.
  A phone that misses an acknowledged save still opens a gap.
- A second relay's import brought a body that the first one's bucket had lost. Now the import holds such a mailbox back, so that the second relay's comes first.

## Second reading

A model that wrote none of this compared the moved cases line by line, and the two suites by their names and assertions. It ran only the case that it changed.

| Check | Verdict |
| --- | --- |
| The cases that moved | As strict, but for the next row. Two no longer pass if the import refuses, and `repeated-import-bans-again` also demands the note. |
| `import-ignores-copy-earlier` | It had become looser. It synced only after `--lost`, which leaves a gap by itself. It now syncs before that too, and passes. |
| The folders of 0.5.0 to 0.7.0 | They demand exact counts, and that wakes fail until the last import. |
| The stamps | A real loss, which the list above admits. The manual did not, and now says so at `--copy final`. |

Three tests went with no row above, and with nothing as strict in their place:

- `a_mailbox_of_50_mb_comes_along`. Only [a measurement](../import-into-cells.md) imports so large a mailbox.
- `a_list_that_leaves_a_service_alone_opens_a_gap_unless_it_has_taken_the_other_over` had eight cases. The one with no gap is kept, and a wait that has not ended has tests. A list that drops an old relay which was never imported has no test among those of imports.
- `the_gap_of_relays_that_one_phone_has_refilled_comes_along`. Its successors have a mailbox that is missing, trimmed or of an old release, and none that a phone has refilled after a wipe.

## Imports claim the old relays

[The rule](../claiming-old-relays.md) changed these, in `tests/cli/imports/`.

| Was | Is |
| --- | --- |
| An import changes no file. | It changes none but `claim` and `origin.new/`, and none at all in a copy. |
| Unpacked folders, given as `--copy final`, come in current. | The tests first give them their own `origin`. A true copy has a test of its own, which also has the refusal without `--copy`. |
| A backup with the plain generations comes in current. | It comes in whole and out of date. The tests of a current one write what the claim's statements would print. |
| A final backup is refused if a mailbox has no generation, or if all are out of date. | It is refused if a partition has no claim or other tags. With no claim at all there is nothing to protect, so it goes on. |
| `cut-log-comes-in-as-current`, which was only in a patch | It still fails, and so does the same history on a relay of 0.9.0 with no import. It is a limit of trust. `cut-log-outlasts-a-guardians-wake` lets one guardian wake first, and passed before the change too. |

**A second reading** compared each with its earlier form, and found them as the rows say. One is looser: the generations alone now end the wait with every mailbox out of date, though a claim could still be made.
That stays, since they are all that an operator has who cannot change the old cells, and no answer is wrong. The tests of a current backup compute the sums of tags themselves, so only `import-live.sh` shows that the statements agree.

The reader's [own fixes](../claiming-old-relays.md#what-a-tester-found) changed two checks. `a_relay_does_not_start_after_its_import_and_one_that_was_freed_vouches_for_nothing` gives the freed folder an origin,
as a start would, and demands the same of it. `old-relay-serves-after-its-import` goes back without copying the folder, and also demands that a failed start breaks no claim.

A model that wrote neither compared both with their forms before 20f0114a, and ran neither. Both are as strict.

- The test keeps every assertion, and adds one on the bar's README. The origin that it gives is the harder case, since the folder then passes for the original. The folder without it is in `a_folder_whose_bar_is_deleted_counts_as_a_copy`.
  Its bar is now made by hand, so that the import makes one is left to that new test and to the case.
- The case still demands that all three old releases fail to start. It no longer starts a copy, which the manual no longer advises. `freed-relay-hides-the-services-save` demands that the freed folder gives no wrong answer.

## No import vouches

[The rule](../imports-vouch-for-nothing.md) ends the claims above.

| Was | Is |
| --- | --- |
| The first wake after a clean import succeeds, in both suites and in `three-old-relays-come-across` | The first two guardians' wakes must fail, and the third's succeed. The limits on uploads hold for all three. |
| The same in `clean-import-fails-newcomers-sync`, `early-dial-outlasts-import` and `phones_go_from_two_old_keys_to_the_services_own_with_no_upload`, and in the set-up of three cases on lost services | Guardians wake first. |
| `cut-log-outlasts-a-guardians-wake` | `cut-log-comes-in-as-current`, in which no guardian wakes first |
| `an_import_is_current_only_if_all_its_pages_have_come` | `an_import_names_a_mailbox_that_lacks_a_page_and_makes_none_current` |
| Three tests of which waits and journals can be vouched for | `a_journal_that_the_cell_has_founded_before_the_wait_ends_needs_a_quorum_too`, for all their orders |
| The tests of claims, of `unproven` and of `--generations` | None, since those are gone. Every mailbox is now what they demanded of a doubtful one. The bar keeps its tests. |
| A stale backup is refused under a claim | `an_earlier_backup_that_is_given_as_final_makes_nothing_current` |
| After each kill of an import, a wake succeeds exactly if the wait has ended | It fails until the third guardian's. |
| `a_stored_backup_of_the_first_format_restores` demands a whole mailbox from an empty bucket | It demands that the mailbox is named, and the same facts and statements. |

**A second reading,** by the diff and by a model that did not write the change: as the rows say, and as strict about the new rule. Both suites demand that exactly the third guardian ends the gap.
`clean-import-fails-newcomers-sync` and `early-dial-outlasts-import` demand only that it ends, and leave the failures before that to the suites.
The stored backup's test can no longer tell a missing page from its missing bucket by the reply, but still looks for each head.
`old-relay-serves-after-its-import` demands that nothing is left behind, in place of the claim.
