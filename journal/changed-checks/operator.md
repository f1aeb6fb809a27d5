# Checks that changed with the operator's commands

| Check | Was | Is | Why |
| --- | --- | --- | --- |
| `older_relays_and_backups_outlast_a_migration_unless_it_breaks_them` | After three programs have migrated at once, one migration breaks nothing. | Exactly one more than before does. | The schema's own second migration breaks nothing either. |
| `a_list_that_leaves_a_service_alone_opens_a_gap_unless_it_has_taken_the_other_over` | A service that had the other relay's key was current, though it had not imported that relay. | It needs both the key and the import. All eight mixes of key, import and knowing the old list are tried. | The old check demanded [the bug](../bugs/import-called-current-too-early.md). |
| `phones_carry_on_under_a_relays_old_key_and_follow_a_list_with_no_upload` | The relay got its first list after the journal was founded. | It has that list from the start. No assertion has changed. | To the relay, the old set-up looks the same as [the bug](../bugs/list-change-went-unnoticed.md): it has been down, and a first list leaves it alone. |
