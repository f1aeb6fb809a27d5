# A metered sleeper showed a renamed value under neither name, if the old one was used again

**Found by** a tester of the one rule for values (a model).

**How it showed.** While a tablet slept, Ann renamed a draft, saved a note under the old name, and replaced the new one by a scan. After a compaction the tablet showed only the note.

**Cause.** Reads wait if a batch has come in part. Here all of it came without bodies, so nothing told of it.

**Fix.** Each write says where its key was last vacated. If that fact has come without its body, and the device shows an earlier value of the key, that counts as a batch that has come in part.

Keeping the batch's delete in a compaction was rejected. An app that renames each draft would keep all those deletes for good, and keeping only the last misses a longer sleep.

**Tests.** `so_does_one_that_has_none_of_it_and_a_later_note_under_the_old_name`, and the case of this name. `a_sleeper_reads_on_if_no_value_that_it_had_was_renamed_while_it_slept` guards against waiting for too much.

**Cost.** About 8 bytes in each later write of such a key, for each of up to eight logs. That sleeper answers `busy` until it has the large values, which takes an unmetered link.

**Later.** A write without such notes still hid a move. [Silence now proves nothing](../a-sleepers-view.md).
