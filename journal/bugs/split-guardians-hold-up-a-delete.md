# Guardians that were full with different saves never acknowledged a delete

Found by the hostile simulator: `narrow` seed 401002761, at daa0dbc.

**How it showed.** Devices saved at the same time near the quota, and each guardian took a different last save. All of them held the delete that would have made room. It stayed pending for good.

**Cause.** A replica stores a receipt only together with all the facts that it names (R3). Each guardian's receipt named the delete and that guardian's last save, for which no other replica had room.
The reserve took such a fact only if a quorum's receipts named it.

**Fix (R16).** While a delete in a spare log is pending, one guardian's receipt is enough (`is_vouched_for` in `sync/intake.rs`).

**Argument.** The fact must still come from a guardian or a relay, and fit in the reserve. That guardian's next closing would name it, and any epoch's end then brings it into the same reserve.
So no replica holds more than a rotation could already make it hold, and the model check of the reserve (`journal/tests/models/room.rs`) covers that.

**Test.** `a_delete_is_acknowledged_although_each_side_has_filled_up_with_another_save`, and the seed.

**Cost.** In such a journal the saves that did not fit are acknowledged too, so more must be deleted before puts work again.

**Given up.** One receipt at any time: a guardian whose app has a higher quota would then push all the others into their reserves.
