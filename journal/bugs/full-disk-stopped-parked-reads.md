# On a full disk, parked writes could not be read out

Known bug K41, found by a tester (a model).

**How it showed.** 0.7.0 had left 6,000 writes parked. After the upgrade, `export-stale` failed with "the disk is full". So did other reads once those writes were orphans.

**Cause.** The first read stored a map of the parked writes by key.

**Fix.** If the disk has no room for the map, the device reads all parked runs for each window of about 4,000 keys, which it keeps in memory (`parked/keys.rs`).

**Tests.** `parked_writes_are_read_out_on_a_disk_that_has_no_room_to_list_them`, and `tools/cases/upgrades/full-disk-stops-stale-export.sh`.

**Cost.** On such a disk, a listing takes 4 MiB and time that grows with the square of the parked writes. Those that are pending become orphans only once there is room.
