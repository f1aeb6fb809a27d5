# A journal that two devices overfilled refused every delete

Cases: full-journal-refuses-deletes, full-journal-saves-no-revocation and failed-keep-leaves-chunks. Found by the testers of months and years, of the review's
suspicions and of the command line (models).

**How it showed.** Two devices each saved before they heard of the other, and together passed 17/16 of the quota. No delete worked again, so no space ever came back.
A phone with a full journal also saved no revocation for a new seat as a guardian.

**Cause.** The room for deletes was measured against all that the journal held, which puts could fill. A delete also queued behind, or descended from, saves that did not fit.

**Fix.** Past the quota, a device writes deletes and its notes of wards in a *spare log*, which is marked in its stream number. Such a write descends only from settled facts.
If its key also has pending writes, a second write in the main log replaces those. This changes R1 and R16.

| Who | Takes beyond the quota |
| --- | --- |
| A holder, in spare logs | A quarter of a quota |
| A holder, of small facts in main logs, since a device may not know that the journal is full | The first quarter of that |
| The device itself | Three quarters of that, so that holders take what several devices delete at once |

That room is counted apart from the journal's size, so it is there in a journal that 0.6.0 left stuck. Compactions and recoveries give it back. Spare logs are sent first.
`orphans --keep` now makes the same test for room as a put, before its first chunk. Chunks that a failed one left under 0.6.0 stay, as all chunks without a value do.

**Argument and model check.** Nothing is discarded, so R2, R9 and R10 are unchanged. A thief can fill the new room, so the reserve grows by as much for each source and recovery.
In `journal/tests/models/room.rs` the thief now fills spare logs too. Every take-over and base still fits, and a reserve that is two quotas short still fails.

**Tests.** `tests/node/space/full.rs`, and `an_orphan_that_does_not_fit_again_leaves_no_chunk`.

**Cost.** One more log for a device that deletes in a full journal. A thief can make a guardian hold 2.75 GiB more, and as much again for each recovery. A delete
in a spare log can be acknowledged before the device's earlier saves. The delete of a value that itself never fitted stays pending until other space has come back.

**Given up.** Only an allowance for small facts: two imports of small files fill it, and a delete still queues behind them.

## A delete that was already waiting

Case delete-waits-behind-put, left over from the fix above. A device that had not heard of the full journal put its delete in the main log, behind a put that never fitted.

Once it holds more than holders take, it now repeats each such delete in the spare log. The copy descends only from settled facts that the original descends from.
If the spare log already follows a value of that key which the original never saw, no copy is made, and the owner can delete the key again.

Tests: `a_delete_gets_past_a_put_that_does_not_fit_and_replaces_only_what_it_saw` and `a_repeated_delete_does_not_replace_a_put_that_the_spare_log_already_follows`.
It costs a fact for each such delete. The original stays pending until space has come back.

## A delete that was first in its log

Found by `fleet hostile --kind moves`, seed 77100241. A device deleted a key and then saved another, while two others took the last room. The delete
shared a run with that save, and the run did not fit. Its copy was acknowledged, but `save_state` and `delete --wait` follow the original, which stayed pending.

From half of the quota on, a delete that follows no pending save now goes straight into the spare log. Its parents are the same, so it means the same.
Test: `deletes_are_acknowledged_though_the_save_after_them_does_not_fit`. It costs such a device one more log, and a signature for each such delete.

**Since cured by [allotments](two-devices-overfill.md), with which the put fits.** A delete behind a pending save, or in a journal that its device took for less than half full, can still need a copy. The key is then deleted
everywhere, while `save_state` says pending and `delete --wait` waits until space has come back.

**Given up.**

- Calling the original acknowledged with its copy. No guardian holds it (P1), and apps may conclude that the earlier saves of its log are safe.
- The spare log for a delete behind a pending save. This was built, and the open test then passed. But the model in `tests/node/space/spare.rs` failed at once: after a
  put of one key and a delete of another, the delete is acknowledged without the put. So a rename would lose its old key before the new one is safe.
- Starting at four fifths, where devices warn: the seed's journal was 3 bytes short of that. No share is right for all cases, and none at all would give
  nearly every device another log.

**Why no choice of parents cures it.** An offline device must return the delete's head without knowing whether holders have room. If that fact descends from the pending put, no guardian
of a full journal can store it (R1), and "pending" is the truth. If it does not, it can be acknowledged without the put even in a journal with room.
