# Checks that assumed descent from another device's pending fact

[The new rule](../lists-of-hashes.md) orders that away.

| Check | Demanded | Demands now |
| --- | --- | --- |
| `tests/node/removals/model.rs` | Only an edit settles a thief's put. A save descends from what it did not doubt. | A thief's put never settles. A save descends from no pending put. |
| `a_device_that_has_missed_the_new_key_gets_no_hidden_save_acknowledged`, and the former known issue beside it | A save is refused until that device has heard. The snapshot's save is acknowledged and shows. | The save goes through. The snapshot's save is not acknowledged, and the edit is. |
| `fuzzing/story/discards.rs` | The sleeping tablet's plain save settled the orphans, as a step of the set-up. | The tablet writes that save as 0.8.0 did. No assertion has changed. |
| `stand_in` in `repairs/twice.rs`, two tests in `repairs/second_copies.rs`, one each in `repairs/counts.rs` and `short_path.rs`, and `with_a_replaced_photo` | An edit descended from a pending or large value, as a step of the set-up. | The same assertions, in an identity with a device of 0.9.0, where that still happens. Two new tests in `twice.rs` cover a lost and a parked write's list. |
| `a_key_keeps_its_acknowledged_value_until_the_write_that_stands_in_is_acknowledged` | Another device's lost save parked the write. | The owner's own lost save does, which counts as one lost fact. |
| `repairs/seeded.rs` | A write may replace the values that it was shown, and what those had replaced. | Also a held delete, and a held value that it hid. In seed 587 that delete is lost later, and the write used to become an orphan with it. The simulator's `seen` has always allowed this. |
| `a_phone_that_was_added_again_while_away_saves_its_orphans_again_once` | All hold the same. | The same but for that phone, which shows the same state. It shares no large orphan unless a fact descends from it. |
| `whoever_deletes_their_identity_still_guards_their_wards` | Under 20,012 bytes stay. | Under 20,056. Each copy of a seat's card has one more byte, and a guardian notes in 6 that lists have begun, which makes 20,050. |
| `the_saves_behind_a_damaged_large_value_are_orphans_that_are_listed_and_kept` | 2,100 notes descended from the film, through a note that replaced it. | The same counts, of 2,100 large values behind the film. A later note is no orphan. |
| `a_delete_of_a_key_with_many_pending_writes_is_still_small_enough_for_a_full_journal` | The journal grows by under 2 KiB. | The same of the delete itself, and under 200 bytes for each rider. A new test deletes from a journal that is really full. |
| The simulator's `Ledger::is_included` | A value is replaced only by a save whose phone held it. | Or whose phone held a save of that key which had replaced it. Descent used to make those the same. In `--cells --kind moves` seed 92000110, a metered phone edits a note and never gets the film that this had replaced. |
| The simulator's new `parents` checker | Its first version judged every run, and failed `liars` seeds 92023 and 92045 on runs that the thief's altered software had signed. | It passes over just the parents that those frames name. |

**A second reading** found the model and the two tests of snapshots as strict about the new rule, and the set-ups changed without their assertions. Three checks are looser.

- The model no longer demanded that a save descends from anything. It now demands descent from a put that is known to be settled.
- `repairs/seeded.rs` lets a write replace any live delete that its device holds, and what that hid. The new rule needs that.
- The six set-ups that have a device of 0.9.0 no longer ran among upgraded devices. Now `stand_in` and the test in `counts.rs` run in both. There the edit stays live, so it must also show beside a later write that is an orphan. `second_copies.rs` has a test of a listed value.
  Those in `short_path.rs` and `lost_facts.rs` are about a save that waits for its ancestor, which only such an identity has.

No check had a device sleep through a compaction of a listing write, or demanded that such a write is freed in the end. [Both failed](../testing-lists-of-hashes.md).

**A third reading,** of the rows that came later, found `Ledger::is_included` and the bound of 20,056 bytes as strict about the new rule. The first follows only saves whose past is known, and still needs a save that shows.
The check of riders is looser: no test had more riders than the room for deletes holds, and [that failed](../testing-riders-and-batches.md). One does now. The upgraded variant of `stand_in` leaves out the conditional put.
