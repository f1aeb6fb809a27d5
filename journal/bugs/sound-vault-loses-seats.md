# A sound vault lost its seats, and erased keys stayed in its file

**Cases:** bad-sector-in-spare-vault-half, file-vault-never-resumes, failed-handover-destroys-newer-vault, vault-keeps-erased-keys,
interrupted-sealing-leaves-plain-keys, and the false alarms of K7. **Found by** the testers of a phone's disk, of the bindings, and of
months and years (models).

| How it showed | Cause | Fix |
| --- | --- | --- |
| One bad bit made a vault a copy. Erased and plain keys stayed in the file. | The halves took the blobs in turn, and a short blob left the tail of a long one. | Each blob goes to both halves, padded with zeros, and one is synced before the other is touched. An opening mends a half that differs. |
| A bad sector in the unused half kept the phone from opening. | Any read error failed the load. | It is passed over if the other half has the slot that the file's name calls for. Otherwise the load still fails, so a passing error costs no seat. |
| After one failed sync of the folder, a `FileVault` never resumed. | It kept its list of files, and made the missing one, empty. | Each load lists the folder, and makes no file. |
| A hand-over that had failed later won over the app's newer vault, and erased it. | A sealed file always won. | The blob is sealed as "handing over" until the app's vault is empty, and such a file loses to it. If both were in use and differ, the opening fails and neither changes. |

**Tests.** In `tests/disk/vault.rs`: `damage_to_one_half_costs_nothing_and_is_mended`, `no_byte_of_an_earlier_blob_stays_in_the_file`,
`a_handover_that_failed_does_not_outlive_what_the_apps_vault_did_since` and `of_two_vaults_that_were_both_in_use_neither_is_erased`.
`tests/disk/faults.rs` fails each read, write and sync. `damage_never_passes_an_older_blob_as_current` now builds 0.6.0's layout by hand.

**Cost.** A write of the vault takes three syncs in place of two, and writes the whole file. The first write after an opening also syncs the folder.

**Given up.** Letting the app's vault always win: a keychain that is restored would bring old seats back.
