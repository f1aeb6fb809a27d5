# Asking for another seat hid a removed phone's data

Cases: holder-seat-hides-orphans, export-stale-refused-after-asking. Found by the testers of the library and bindings, and of upgrades, restores
and moves (models), on 6a26ea1.

**How it showed.** A removed device that accepted a friend's seat in the same identity showed its orphans no more. One that accepted a device's
seat, which never came, refused `export-stale`.

**Cause.** A holder's seat dropped the phone's own identity without the check, or the clearing of keys, that every other way out has. And
`reading_stale` took any phone that was not ready for a new device.

**Fix.** A holder's seat is refused while the phone holds unsettled facts of that identity, and otherwise goes through `leave_own`. A phone
that holds keys and has no seat now can always read its data as stale.

**Tests.** `a_holders_seat_hides_no_orphan` and `a_removed_phone_that_waits_for_a_new_seat_still_gives_its_data_as_stale`.

**Cost.** A removed device with orphans must `abandon` before it becomes a holder.

## That fix refused too much

Found by the hostile simulator: `people` seed 93001556, at 0de4695.

**How it showed.** A removed phone was refused a guardian's seat for "saves that were never acknowledged", while its status showed nothing pending and no orphan.

**Cause.** The check counted every unsettled fact. The phone held chunks of a lost device's large value, which is no save without the write that names it. An orphan that had been replaced counted too.

**Fix.** The seat is refused for pending facts and for the orphans that `status` counts.

**Test.** `an_orphan_that_was_replaced_keeps_no_phone_from_a_holders_seat`, which fails without the fix.
