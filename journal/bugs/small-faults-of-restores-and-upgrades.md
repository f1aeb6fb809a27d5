# Four small faults of restores, upgrades and moved relays

Found by the tester of backups and upgrades (a model).

| Case | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| abandoned-folder-never-catches-up | Reads were `busy` for good once the vault came back. | `abandon` clears the number of the newest key, and keys that are stored never set it again. | A device without that number takes it from the keys that its vault opens. | `a_folder_that_was_abandoned_without_its_vault_catches_up_with_it` |
| upgraded-export-says-keys-wait | `keys_wait` was true, and the first `export` exited with 5. | `status` took facts that were not indexed for facts without a key. | It indexes them before it says so. | `a_first_status_after_the_update_says_of_no_key_that_it_waits` |
| root-status-locks-user-out | After one command as root, the user's phone did not open. | The upgrade made new files, which were root's. | A new file of a store or vault goes to its folder's owner. | `a_new_file_is_its_folders_owners_and_one_behind_a_link_is_left_alone` |
| overlap-forgets-new-address, restart-forgets-new-address | A guardian lost its relays when their old addresses stopped forwarding. | A link at the listed address made it forget the token's, and so did one failed dial while that relay restarted. | It keeps that address, and only stops passing it on. | `a_tokens_address_still_serves_when_the_listed_one_stops_working` |

**Cost.** A token's dead address costs one more dial while the listed one fails too. Making a file takes three more system calls. No format changes.

**Folders** (root-makes-folder-locks-user-out). A missing `run/`, `data/` or `vault/` goes to the home's owner, who could as well have made it first. The test is
`a_new_folder_is_its_homes_owners_and_one_behind_a_link_is_left_alone`. No other folder is given away: a program that runs as root would hand its keys to whoever owns the folder above its home.
