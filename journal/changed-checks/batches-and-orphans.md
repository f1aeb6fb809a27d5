# Batches, kept orphans and replaced lists

| Check | Demanded | Demands now |
| --- | --- | --- |
| `known_issue_another_devices_save_under_the_old_name_waits_for_the_rename` | The settled value of the old name is the photo alone, so the note waits. | The note is acknowledged, and the photo stands behind it until the rename settles. Three tests add a recovery, the survey and a concurrent edit. |
| `a_replaced_writes_list_counts_until_all_that_it_names_is_gone` | After one compaction the listing write is still held. | Both writes are gone, and a recovery still shows only the edit. It is now `a_replaced_write_goes_in_one_compaction_with_all_that_its_list_hides`. |
| The model `succession/kept.rs` | A pass replaces the kept value, and always has it. | The same two properties, though either device may miss the other's write. Their order is judged once the list has settled. |
| `old-joiner-copies-thiefs-edit` | The PIN stays once a device of 0.9.0 has joined. | That device is refused and told to upgrade. The PIN stays before and after it joins upgraded. |

These have had no second reading yet.
