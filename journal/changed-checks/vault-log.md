# Checks that changed because the vault has a log

The rules are in [vault-log.md](../vault-log.md).

| Check | Change | Reason |
| --- | --- | --- |
| `unflushed-halves-tear-together`, in `tools/cases/phones/` | The cut comes in a command that makes a key, and no longer in a wake with a receipt. | It cuts at the second write of a whole blob. A receipt now writes none, so the set-up failed. `a_cut_leaves_the_last_entry_or_the_next` cuts the entries. |
| `vault_bytes` in `tests/node/history.rs`, `copies.rs` and `space.rs` | They measure a copy of the vault after a reboot. The limits are the same. | The entries would count as growth. A reboot folds them into the blob, and the log itself has 32 cells. |
| `a_vaults_name_is_synced_before_the_next_blob_is_written` | Replaced by `a_kill_before_a_names_sync_and_a_cut_in_the_next_store_make_no_copy`. | It demanded one sync, which is gone. The new test plays the faults that this sync was for. |
| `a_hard_link_never_brings_an_older_blob_back` | The vault's own file, linked back into its own folder under any older name, is current. It must still have the newest blob. | That held only for the name before. A power loss can now leave any older name, and such a file has forgotten nothing. Both tests in `tests/disk/copies.rs` still try every order of links and copies. |
| The writer in `tests/disk/crash.rs`, and `tools/check_power_loss.py` | Small rounds go through the log. The power is now cut for the vault's folder too, which must never pass for a copy. | The store is whole only with the log. |
| The fixture `vault-4`, and tests that name offsets | The slot has the log's secret, and each half has room for a log. | Format 4 had not been released. |
| The simulators' disk | Each opening of a phone takes back some unsynced commits. A snapshot still has them. | So every crash in every test needs the log. The checkers read what a phone has after its redos. |
