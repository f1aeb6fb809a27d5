# A service that was made anew took its former disks

**Found by** the tester of the operator's tools (a model), on the real programs.

**How it showed.** An operator who had lost `layout.key` ran `init` anew, and kept the data folders. A later move skipped its last catch-up, and lost a confirmed save.
A restore opened no gap there, and each relay dropped the mailboxes that the even split gave to another cell.

**Cause.** A disk keeps numbers of layouts and generations, and those began again at 1. The folder's mark named the service and the cell, but not the layouts' signer.

**Fix.** A second mark names the signer, and a relay refuses another's folder before it opens a mailbox. A folder from before that mark is judged by its kept layout.

**Cost.** After the loss of `layout.key`, mailboxes come across by a backup. A folder of the first release that has kept no layout cannot be judged, and gets the mark of its next start.

**Tests.** `a_relay_refuses_a_data_folder_that_had_another_signers_layouts`, and the case of this name.
