# The check that changed when a wiped device stopped waiting for a busy relay

`a_wiped_device_waits_for_the_busy_relay_with_its_last_save_and_names_it` pinned a refusal after an hour, which was [the bug](../bugs/busy-relay-keeps-wiped-device-from-saving.md).
Its successor plays the same history. It demands the refusal after 110 s and a save after 130 s. After the hour it still demands the relay's name, and now also that the missing save is called pending.

**Second reader** (a model): as strict about the new rule. The history is the same, the end of the wait is pinned to within 20 s, and the relay must still be named after the hour.
