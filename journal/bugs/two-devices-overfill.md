# Saves that two devices had accepted stayed pending

**Found by** the record check (seed 944926020), and by `fleet hostile --kind releases`, seed 329.

**How it showed.** Two devices saved before they heard of each other, and together passed the quota. One's saves stayed pending, and its `sync` answered `full`.

Seed 329, traced with 0.8.0, is the same. Device 0 has a pending put, and deletes a key behind it. Meanwhile device 1 takes the holders' last room. The put fits, and the delete, at position 6 of the main log,
is offered 94 times. Its repeat in the spare log has used up the room that both kinds of delete shared.

**Cause.** A device and its holders judged room by different facts.

**Fix.** Holders keep [an allotment for each seat](../room-for-each-device.md), and another for its spare logs. A journal that is stuck is freed once its relays and guardians are upgraded.

**Tests.** `tests/node/space/together.rs`, and `a_delete_behind_a_put_that_passes_the_quota_is_acknowledged`.

**Cost.** A journal can hold a quota for each device. The decision lists the rest.

## An only device

The simulator used to excuse every pending save in a journal with a small quota. Without that excuse, `moves` 174 failed with one device. In a full journal, the delete of a key with a pending write takes two facts,
and holders had too little room for the second. So an only device has allotments too. Test: `an_only_device_can_delete_its_pending_saves_from_a_full_journal`.
