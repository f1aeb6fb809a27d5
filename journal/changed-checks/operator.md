# Checks that changed with the operator's commands

| Check | Was | Is | Why |
| --- | --- | --- | --- |
| `older_relays_and_backups_outlast_a_migration_unless_it_breaks_them` | After three programs have migrated at once, one migration breaks nothing. | Exactly one more than before does. | The schema's own second migration breaks nothing either. |
