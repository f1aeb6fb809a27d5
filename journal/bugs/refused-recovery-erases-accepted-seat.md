# refused-recovery-erases-accepted-seat

Found by the tester of agreement (a model).

**How it showed.** A laptop accepted a device's seat, and then asked to recover with an old link, which was rightly refused. Its addition was then `done`.
The owner listed it with no trouble, and the laptop said `removed` for good.

**Cause.** A record awaits one seat. The request took the acceptance's place, and its refusal left none. So the phone took itself to be free, and erased every key.

**Fix.** `refuse_request` erases only the request's key, and goes back to awaiting the last key that the phone had given out and that has had no seat.

**The same mistake elsewhere.**

- The refusal also erased the key of an earlier, cancelled request, which could still win. The identity's only device then had no key.
- A removed device can read and export its data. Asking to recover ends that, and a refusal did not bring it back. Now it does.

**Tests.** In `phases/orders.rs`: `a_refused_recovery_keeps_the_seat_that_the_phone_had_accepted`, `a_refused_recovery_keeps_the_key_of_a_cancelled_request_that_can_still_win`
and `a_removed_device_still_shows_its_data_once_its_recovery_has_lost`.

**Cost.** One more bit in a byte of flags in the vault. A new phone that has made two requests, and lost both, says `invited` and not `removed`.
