# The tests of a device that has missed a new key

| Check | Change | Why it is as strict |
| --- | --- | --- |
| `a_device_that_has_missed_the_new_key_gets_no_hidden_save_acknowledged` | It demanded that the snapshot's save is an orphan, which only the undone rule of upheld facts gave. It now demands that the save is acknowledged and shows, and that the write which would hide it was refused. The two phones meet directly, and the second replaces a later save of the first. | It names the loss itself. A save of a new key would no longer build on that save, so the test would pass without its fix. |
| The set-up of `past_32_lost_sittings_a_snapshots_save_shows_whatever_its_clock` | The second device checks health after the new key. | That is the refusal's way out. All assertions stay. |
