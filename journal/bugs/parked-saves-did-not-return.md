# Sound saves behind a damaged one did not always come back

Cases: safe-edit-drops-parked-save, new-key-strands-parked-saves, metered-phone-never-rescues and half-full-upgrade-hides-saves, found by the tester of
backups and upgrades (a model). All are holes in the fixes of repair-deleted-sound-rows.md and unsaid-words-came-back.md.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `put --replaces` or `--new` destroyed a parked value that no read had shown. | Any later write of the key kept its copy out. | Only one that dismisses the lost saves does. A conditional one dismisses none, so both values stay. |
| After `replace-key`, parked saves were lost for good. | Only the present seat's were copied. | So are those of the seats that the phone gave up itself, once it has taken their last epoch over. A copy follows only live facts, so it settles no orphan. |
| On a metered link, small saves never came back. | The device waited for a bulk marker, and for every large value. | It needs a bulk marker only if a parked bulk log follows no missing main fact. It waits only for large values that the parked runs follow. |
| A kill amid the copies made `lost_facts` too low. | The last run of a log was counted again. | A run counts when it is deleted. A write that a later one has replaced does not count as lost. |
| With a second genesis and a journal over half full, the upgrade showed old values. | Reads saw only the copies, and the first that did not fit ended them. | The index and reads use the other genesis's key too. The smallest values are copied first, and the rest once there is room. |

**Why one marker is enough.** Once the main marker is acknowledged, the device holds every main fact that a quorum had. A fact that follows a main fact
which it still lacks was therefore never acknowledged. No rule of agreement changes.

**Tests.** `tests/node/repairs/returning.rs`, and `saves_under_a_second_genesis_are_shown_before_they_are_made_again` in `tests/formats/moves.rs`.

**Cost.** A phone with a second genesis keeps that key, and has one more row. A value for which the quota has no room is shown by that phone alone, and no
recovery restores it until room is made. It counts in `unreadable_facts`. On a metered link, if damage has parked both a bulk log by itself and small saves, those wait for an unmetered link.

**Given up.** Copying past the quota: guardians would take chunks until they are full, and then refuse every save. And deleting parked rows that a backup
brings back after their stream was saved again. They outlive a compaction, but that backup may hold a save that the first repair had lost, which `export-stale` can still read.
