# Checks that changed with the cures for read errors and second copies

| Check | Change | Reason |
| --- | --- | --- |
| `a_small_save_costs_one_sync_and_on_android_one_flush_besides` | It is now `a_small_save_syncs_only_its_entry_and_the_vaults_name`, and wants exactly two syncs on both disks. | [The name must be synced](../bugs/unsynced-name-hides-a-copy.md). |
| `a_binding_entry_has_its_name_on_disk_before_it_returns`, and the model of the vault's log | They make their demands of every entry. | The same. |
