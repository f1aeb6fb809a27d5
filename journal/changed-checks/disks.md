# Checks that changed with the cures for read errors and second copies

| Check | Change | Reason |
| --- | --- | --- |
| `a_small_save_costs_one_sync_and_on_android_one_flush_besides` | It is now `a_small_save_syncs_only_its_entry_and_the_vaults_name`, and wants exactly two syncs on both disks. | [The name must be synced](../bugs/unsynced-name-hides-a-copy.md). |
| `a_binding_entry_has_its_name_on_disk_before_it_returns`, and the model of the vault's log | They make their demands of every entry. | The same. |
| `a_flip_in_one_copy_of_the_header_is_harmless` | A flip in both blocks must now cost nothing too. All is lost only with a flip in the third copy. | [The header has a file of its own](../second-copies.md). |
| `a_commit_needs_no_room_for_the_logs_copy_which_catches_up_later` | It is now `a_commit_fails_and_leaves_nothing_if_only_the_logs_first_file_has_room`. The copy must still catch up. `a_commit_goes_to_the_tree_if_the_log_has_no_room` tries both files. | It demanded a commit that had one copy. |
| `an_unsynced_commit_is_in_both_files_once_the_store_has_synced_or_closed` | Renamed. After a close, the redo must bring the commit back. After a sync, or an opening without the redo, the second file must. | Closing left the same block of both files unsynced at once. One cut could then tear both, with earlier records that have no redo. A phone always gives its store the redos as it opens, and the vault has each twice. |
| `a_new_store_is_small_and_private`, `the_files_shrink_when_journals_go` | An empty store may take 12 KiB more. | The header's file takes 4 KiB. The two blocks beside the header, 8 KiB, stay empty so that no page is torn with it. |
| `a_flip_in_any_block_costs_no_small_pending_save`, `every_row_is_copied_and_the_old_files_go` | They do not look for `store-tree-border`. The first finds those pages by their copy in the tree. | That file is gone. |
| `a_sector_is_given_up_only_after_several_openings_and_minutes`, `a_block_of_the_last_checkpoint_is_not_reused_before_the_next` | Other offsets, for the same row and the same demands. | Pages lie elsewhere. |
| `a_sector_is_given_up_only_after_several_openings_and_minutes` | It ages the note by the uptime in it, and not by the file's time. | [The wall clock no longer counts](../bugs/long-read-error-loses-saves.md). |
| The two `known_issue_` tests of hard links in `tests/disk/vault.rs` | They are plain tests, and take their snapshots a tick of the clock later. A new one expects a snapshot without its lock to pass for the vault. | [The folder's birth tells](../bugs/snapshot-upgraded-first.md). |
