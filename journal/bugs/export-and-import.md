# `export` and `import` lost files, or never settled

Found by the testers of the command line, of earlier leads, and of the clients (models), on 6a26ea1.

| Case | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| export-overwrites-own-home | `export ~ --overwrite` replaced the phone's vault and store. | Only `import` knew the home. | The home and its two folders count as taken, by device and inode. | `the_phones_own_files_are_never_replaced` |
| import-takes-linked-vault | `import` saved the vault, where that was a link into the folder. | It knew only the home. | Both use `own_folders`. | `import_leaves_out_links_and_the_phones_own_keys` |
| export-never-syncs | Files replaced old ones before their bytes were on the disk. | No sync. | Each file is synced before it is named, and its folder after. | Only the case, which needs `strace`. |
| export-across-mounts-keeps-old-files | Old files on a second mount were taken for this export's own. | An inode without its device. | Both. | Only the case, which needs two mounts. |
| export-stops-at-name-the-disk-refuses | One colon ended an export to NTFS. | Every error ended it. | A refused name is set aside. | `a_name_that_the_disk_refuses_is_no_failure_and_leaves_nothing` |
| export-history-hides-context | `export --history` named no context whose keys were all deleted. | It asked for those with a present value. | It asks with its own scope. | `values_round_trip_in_their_contexts` |
| export-index-misnames-values | A second export erased the index of the first, and keys and reasons were wrong. | It held this run's paths. | It keeps earlier entries, and gives the whole key, its context, and `earlier_value` for history. | `the_index_keeps_what_an_earlier_export_set_aside` |
| twin-imports-fill-quota | Two devices saved one unchanged folder again every day. | A file was compared only with a lone value. | It is compared with the value that `get` prints. | `a_folder_that_two_devices_keep_in_step_settles` |
| import-drops-chosen-value (caused by the first fix of that) | A file with the value that had been set aside was not saved. | Any of the key's values made a file unchanged. | The same. As ever, an import replaces another device's different value. | The same. |
| set-aside-loop-fills-quota | The set-aside folder was copied into itself. | `import` took it for the user's. | It skips and names it. | The same. |

**Cost.** Two syncs for each exported file. One `syncfs` at the end would be quicker, but a power cut before it could leave empty files in place
of old ones.
