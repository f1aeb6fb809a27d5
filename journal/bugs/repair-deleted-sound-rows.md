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
- If no peer has the missing fact, a device saves again its own writes behind it, before its user's next save. Each names only what it first
  followed, so a concurrent write stays beside it. `export-stale` reads parked values where they lie, which serves a phone without a seat.
- Each step copies a megabyte, and is committed.

Parked rows are in no summary, so no receipt, closing or view rests on them, and one that is taken in passes the checks of a peer's row. A save
that is made again is an ordinary save. So no rule of agreement changes.

**Tests.** `tests/node/repairs.rs`. Its last test hits each row of a device and of a guardian in turn, and then seeded pairs.

**Cost.** Rows behind a fact that never comes back stay on a holder's disk, outside its quota. A save that is made again has a new head, so
`save_state` calls the old one lost, and `status` counts only the facts that are gone. If the missing fact turns up after all, such a key shows its
value twice. A repair syncs once for each megabyte. There is one new table, and no format version rises.

**Given up.** Signing the same positions again around the gap: that forks the log, and can settle a value whose chunks are gone.
