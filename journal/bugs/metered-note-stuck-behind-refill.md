# On metered links no note passed a wiped mailbox

**Found by** the testers of the clients and of their record (models).

**How it showed.** Once a photo had been replaced, later notes stayed pending after a wipe while all members were metered. `sync` blamed `denied`.

**Cause.** A metered phone gave chunks only if one of them was pending. These were settled, and the note that descended from them was not.

**Fix.** A pending small fact makes its ancestors due too, unless another mailbox in reach can carry it. Without that condition, one wiped mailbox of two would cost every metered owner her replaced photos. A small fact that waits for chunks now reports `Metered`.

**Cost.** Those chunks cross a metered link.

**Test.** `metered_phones_refill_a_mailbox_for_a_note_only_if_it_has_no_other_way`.
