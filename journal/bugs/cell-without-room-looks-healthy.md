# A cell whose disks had no room refused every save, and no alert fired

- **Found by:** the tester of the operator's tools (a model). The case of this name shows it.
- **Showed:** other files left less than the headroom on each disk. Each save heard that the disk is full, while `/health` was 200 and `kinfold_held_bytes` far below `kinfold_held_max_bytes`.
- **Cause:** that metric was the setting, and a cell also stops for its disks.
- **Fix:** it is now what the relay can hold before it answers `full`. So KinfoldCellFilling fires at 70% of that, and before any save is refused.
- **Rejected:** a 503 from `/health`. All three would say it, and a load balancer would then drop the reads too.
- **Test:** `a_relay_whose_disk_has_no_room_can_hold_no_more_than_it_does`, and the case.
- **Cost:** the metric is missing while a relay opens its disk, as `kinfold_held_bytes` is.
