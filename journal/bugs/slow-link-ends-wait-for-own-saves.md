# A wiped device stopped waiting for its own saves while they were arriving

- **Found by:** a tester of removals and recoveries (a model).
- **Showed:** two short wakes on a slow link, 200 s apart, each brought some of 70 pending notes. `export` then wrote 20 and did not say `may_be_outdated`. A `put` was refused with the advice to replace the key.
- **Cause:** the [two minutes](busy-relay-keeps-wiped-device-from-saving.md) ran from the first answer, also between wakes and while facts came.
- **Fix:** both waits of `node/env/patience.rs` have one rule. They begin again whenever an awaited log grows. Once one is over, a peer that is still answering has 10 s more in each wake to bring any fact.
  If the device does go on without its saves, `status` has `parked_saves_wait`, so an export says that it may be outdated, and that `put` answers `busy`.
- **Test:** `that_wait_goes_on_while_short_wakes_bring_some_of_the_saves`.
- **Cost:** a bad relay can stretch the wait by two minutes for each save that it hands over, and for as long as it trickles through wakes of under 10 s.
