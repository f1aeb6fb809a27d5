# A relay sent a device its own saves back in every wake

Found by the hostile simulator: `months` seed 402009998, at daa0dbc and later.

**How it showed.** A device replaced its key with 8 MB pending, and had wakes of 20 s on a slow path. Each wake gave the relay less than the last, and then nothing. The saves stayed pending for good.

**Cause.** The device's base adopts those saves and retires their logs, so its questions no longer named them. The relay cannot hold that base before it has all of the saves, but it had the other device's. So it took the part that it had for
orphans that the device lacked, and sent it first.

**Fix.** A question also names the retired logs that are not settled (`holding_to_ask`). No rule or format changes.

**Test.** `a_device_is_not_sent_back_the_part_of_its_old_keys_saves_that_it_has_given`, and the seed.

**Cost.** About 10 bytes in each question for each such log, while the base is pending.
