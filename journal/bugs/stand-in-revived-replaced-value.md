# A later save did not know what a parked write had replaced

Case: stand-in-revives-replaced-value, found by the tester of repairs (a model).

**How it showed.** A tablet replaced a phone's pending `pin`. Damage on both parked the two values, and the tablet's user wrote `pin` a third time. The phone then
saved the first value again, and it showed beside the third, or came back after a delete.

**Cause.** A parked write that a later one dismissed was dropped. But only the parked write knew that it had replaced the first value.

**Fix.** Such a write is still dropped if it has nothing more to say. It has more if it followed another device's lost facts that no later write lists, or a value
that still shows. Then:

- If the later write is held, the device saves a delete with the parked write's ancestors, which dismisses the other devices' lost facts. It replaces nothing that the
  parked write had not, and every other put survives it. It waits until the later write is settled, or a recovery could find the key with no value.
- If the later write is parked too, both are saved again, and the later copy descends from the earlier one.

R5 does not change: both are ordinary writes.

**Tests.** In `tests/node/repairs/twice.rs`, `what_a_parked_write_replaced_stays_replaced_whatever_follows_it` fails without the delete, and
`a_key_keeps_its_acknowledged_value_until_the_write_that_stands_in_is_acknowledged` without the wait.

**Cost.** The delete may take one more of the seat's logs. The parked saves after it wait with it, so on a metered link they wait if the later write is large.
If the device is removed while the delete is pending, that is listed as an orphan, though its user never made it.

**Given up.** A delete that names the original, and a whole copy beside a later write that is held. The later write would replace either without inheriting its
list. A compaction could then drop it, and the first value would be back on a new device.
