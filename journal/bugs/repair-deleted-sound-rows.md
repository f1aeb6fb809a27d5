# A repair deleted what it could not place yet

Cases: old-rot-kills-acknowledged-save, old-rot-kills-pending-saves, repair-needs-room-for-copy (the tester of a phone's disk, a model),
genesis-rot-kills-acknowledged-save, genesis-rot-kills-pending-saves (the tester of the review's suspicions, a model), draft-damage-loses-all (K8),
repair-erases-removed-phones-keys, move-rot-elsewhere-loses-draft (the tester of upgrades, restores and moves, a model),
upgrade-rebuild-drops-sound-draft (the tester of rival commits, a model), and K17.

**How it showed.** One flipped bit in an old fact, a commit or the genesis cost all that came after it: pending saves, a whole draft, a removed
phone's keys, or the last copy of an acknowledged fact. With little free room the phone no longer opened.

**Cause.** A repair took in the rows that followed from what it had, and dropped the rest before any peer was asked. It did up to 160 MB of
that in one commit.

**Fix (R14).** A row goes only once the journal holds what it says.

- The rest stay under their old prefix, *parked*, and are offered again whenever the journal has grown. They are listed in rows of their own,
  so they do not keep the journal from syncing. They are erased when the phone drops the journal's data, or the identity ends.
- Rows without a genesis are matched to their journal by its summary, a key, a statement or a first fact. A draft is made again under its founder's seat.
- Keys move to the new prefix. So do waiting acceptances, unless the folder is also an old one.
- A device saves again its own writes behind a fact that is gone: the last of each key, unless it has written that key since. Each names only what it
  first followed, so a concurrent write stays beside it. `export-stale` reads parked values where they lie, which serves a phone without a seat.
- First it saves a marker in each lane, and waits until both are acknowledged. A receipt is stored only with all that its guardian holds, and any
  two quorums share a guardian. So it then holds every acknowledged fact, and copies none. The vault notes the streams that are done.
- Each step copies a megabyte, and is committed.

Parked rows are in no summary, so no receipt, closing or view rests on them, and one that is taken in passes the checks of a peer's row. A save
that is made again is an ordinary save. So no rule of agreement changes.

**Tests.** `tests/node/repairs.rs`. Its last test hits each row of a device and of a guardian in turn, and then seeded pairs.

**Cost.** Rows behind a fact that never comes back stay on a holder's disk, outside its quota. A save that is made again has a new head, so
`save_state` calls the old one lost, and `status` counts only the facts that are gone. Until the markers are acknowledged, all of them count as lost.
If a missing fact that no quorum had turns up after all, the originals come back too. At first they were then concurrent with their copies, and undid the
owner's later deletes (returning-relay-undoes-delete and sound-backup-undoes-delete, found by the tester of backups and upgrades, a model). A copy now
dismisses its original and the seat's lost facts below that: `an_original_that_comes_back_is_replaced_by_its_copy_and_undoes_no_delete`. It is still
concurrent with a write by another device that saw only the pending original, so both values stay, and the put survives such a delete. The copies need 8 of a
seat's 32 logs to be free. A repair syncs once for each megabyte. There is one new table, and no format version rises.

**Faults of the first fix,** found by the tester of disks and repairs (a model). It took one drained relay for proof that a fact was gone, and so undid
another device's delete (rescue-revives-deleted-value). Only the data folder knew what was saved again (rescue-repeats-after-restore), and a metered
wake skipped it (metered-wake-skips-rescue). A second repair forgot a first that a kill had cut short (killed-repair-costs-seat, killed-repair-hides-lost-save).

Later faults, and the rules that now stand for markers and later writes, are in parked-saves-did-not-return.md.

**Given up.** Signing the same positions again around the gap: that forks the log, and can settle a value whose chunks are gone.
