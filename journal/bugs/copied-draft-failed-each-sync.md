# A draft whose vault was copied back failed each sync

Known bug K37, found by `every_walk_has_a_way_out`.

**Cause.** A draft takes a mailbox's word that there is no such journal. A stale vault gives up its founding key, and so no longer counted as a draft.

**Fix.** It takes that word too, while nothing shows that the identity was founded. It shows no value and has no seat, so "caught up" claims nothing about data.
The mailbox is reported as excused, `sync` names the way out, and each wake asks again.

**Tests.** `a_draft_whose_vault_was_copied_back_can_sync`, and `tools/cases/disks/errors-name-what-is-unknown.sh`.

**Cost.** If the identity was founded and its mailboxes are lost, the copy's `sync` succeeds until they are refilled.
