# The simulator told a story on a device that was waiting

Found by the hostile simulator: `people` seed 93002153, at 0de4695. The story was wrong, and not the product.

**How it showed.** After a declined recovery, the addition of that phone as a device never ended.

**Cause.** In the storm the device had begun a guardian change, and a phone that had accepted a seat in it was lost. Such a change waits for up to 30 days. The simulator's
user makes one operation at a time, so the addition was never made: the trace has no proposal of it.

**Fix.** Before a story, its device's user cancels what still waits. That call must end within 24 wakes, and the story must then end as before. No seed is left out.

**Tests.** The seed, and `a_device_is_added_once_a_change_that_waits_for_a_lost_newcomer_is_cancelled`, which shows the product's part. The product did not change.
