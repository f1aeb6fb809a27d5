# A relay that stayed busy kept a wiped device from saving for good

- **Found by:** a reading of the limits of trust (a model).
- **Showed:** a device lost its data folder. One relay named its last pending save, and answered `busy` from then on. The device refused every read and save, though the other relay had given it all the rest.
- **Cause:** it waited for as long as any peer named the save. The argument for that was that giving up would drop the save. It does not: the save stays on the relay and settles when it comes, unless a later write of its key has dismissed it.
- **Fix:** two minutes after a first peer's answer, by steady time across wakes, the device goes on as it already did on a metered link. It still calls the save pending, and its `sync` still names the relay.
  A conditional save is refused only for a key that the missing saves may have written, and a plain save of that key ends this.
- **The same mistake elsewhere:** a device sent the revocations of a stolen guardian's phone only once no peer had more facts. So the thief's film on a busy relay held them back. They now go once one peer is level and the rest are refused as busy.
- **Tests:** `a_wiped_device_waits_two_minutes_for_the_busy_relay_with_its_last_save_and_names_it`, `short_wakes_end_that_wait_too_and_the_save_comes_back_unless_it_is_replaced`
  and `a_relay_that_stays_busy_with_the_thiefs_film_holds_no_revocation_back`.
- **Cost:** after those two minutes, a read can show the value from before the device's own pending save, until that arrives.
- **Parked saves:** a device whose later saves were parked behind the missing one still waited for good. It now goes on in the same way. They lie in the log whose end it lacks, so a new save of their key dismisses them too, and they become orphans only once no peer names the missing one.
  `a_device_with_parked_saves_goes_on_though_a_relay_stays_busy_and_loses_none` and `parked_saves_become_orphans_if_that_relay_loses_what_they_wait_for` show both ends. Reads do not show the parked saves meanwhile.
