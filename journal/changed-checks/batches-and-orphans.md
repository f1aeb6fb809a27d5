# Batches, kept orphans and replaced lists

| Check | Demanded | Demands now |
| --- | --- | --- |
| `known_issue_another_devices_save_under_the_old_name_waits_for_the_rename` | The settled value of the old name is the photo alone, so the note waits. | The note is acknowledged, and the photo stands behind it until the rename settles. Three tests add a recovery, the survey and a concurrent edit. |
| `a_replaced_writes_list_counts_until_all_that_it_names_is_gone` | After one compaction the listing write is still held. | Both writes are gone, and a recovery still shows only the edit. It is now `a_replaced_write_goes_in_one_compaction_with_all_that_its_list_hides`. |
| The model `succession/kept.rs` | A pass replaces the kept value, and always has it. | The same two properties, though either device may miss the other's write. Their order is judged once the list has settled. |
| `old-joiner-copies-thiefs-edit` | The PIN stays once a device of 0.9.0 has joined. | That device is refused and told to upgrade. The PIN stays before and after it joins upgraded. |

## Second reading

A model that wrote none of this read the diffs. It did not run these four.

| Check | Verdict |
| --- | --- |
| The save under the old name | As strict about the new rule. It demands the exact settled values, before and after the rename, for four uses of the name. |
| The compaction | As strict. It demands exact byte counts, and the same recovery. |
| The model | Looser in one way, which its row says: the order is judged only in the end. That is R20's invariant, and it has more orders of steps and one more refutation. It leaves out a key that some third write has changed, where the kept value stays beside the edit. The manual says that it does. |
| `old-joiner-copies-thiefs-edit` | Stricter for its story. A device of 0.9.0 that joins before anyone has listed the edit has no case, and is now a limit of trust. |

The row "A batch is copied key by key" left the known issues, but the manual's promises for `rename` and `apply` still fail in a successor in three ways. Each now has a row and an expected failure.
