# A commit returned that no file kept

**Cases:** wiped-while-running-gives-receipts, skipped-rewrite-loses-later-saves, reopen-follows-working-directory,
second-open-while-vault-is-locked. **Found by** the testers of a phone's disk and of the bindings (models).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A guardian whose data folder was deleted went on giving receipts. | Writes and syncs of a file with no name succeed. | Before and after a commit, the paths must still name the open files. The tree must also be whole and at the same checkpoint, which catches a backup that is copied over it. A log that was cut or overwritten is written again from memory. The vault and a depot check their names too. |
| After a sync failed on a full disk, later saves were gone at the next reboot. | The opening skipped its rewrite of the log for lack of room, and then forgot that. | The header and the log each stay unsettled until their rewrite has worked, and every write tries it first. |
| A phone with a relative home opened again in another folder. | The path was resolved at each opening. | It is resolved once. A phone whose home has gone fails its calls, and makes no new one. |
| A second opening took the home of a phone that was down. | Only the node held locks. | The phone locks its home folder from `open` to `close`. |

**Tests.** `tampering::a_commit_fails_unless_the_files_that_have_the_names_keep_it`, `faults::a_store_keeps_every_commit`, and
`a_phone_keeps_its_home_while_it_is_down_and_makes_no_new_one` in `tests/sockets`.

**Cost.** A commit makes three small reads and about ten `stat`s more. The log's records stay in memory, 1 MiB at most. A home cannot be
renamed while its phone is open.
