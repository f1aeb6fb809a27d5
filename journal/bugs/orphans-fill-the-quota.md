# A found device's orphans filled every replica's quota

Cases: orphans-fail-every-sync and orphans-never-freed. Found by the testers of earlier leads and of months and years (models).

**How it showed.** A device was removed with a large pending value, and added again. It uploaded the orphan, which counted against the quota everywhere for good.
If it did not fit, every phone's `sync` exited with 6.

**Cause.** Orphans were given like any other facts, and no compaction can name what never settles.

**Fix.** Once a base is above a seat, a device gives none of that seat's large orphans, and in a full journal none at all. They stay readable on that device, which can keep
or discard them. It still gives those that a guardian has vouched for or that another fact descends from, since a receipt or that fact could not be stored without them.

**Test.** `a_large_orphan_stays_on_its_phone_and_fills_no_other`.

**Cost.** Such an orphan is on one phone only, and that phone's digest differs from its mailboxes', so each of its wakes compares heads.

**That fix hid a loss** (kept-back-orphan-lost-unsaid, found by the tester of relays and full journals, a model). The orphan's log had left the vault's
list of the phone's own, so when it went with the data folder, `wait` said that all was well. The vault now keeps the tip of each own log in which an orphan
stands, and a missing one counts as lost. That takes 40 bytes a log, until its orphans are kept or discarded.
Test: `an_orphan_that_goes_with_the_data_folder_is_reported_lost_unless_it_was_discarded`.

**Left open.** An orphan still counts on the phones that hold it: its own device, and all replicas if it reached a mailbox before the removal.

**Given up.** Freeing orphans. A compaction would have to name heads that are not settled, and that some replicas never get. Those could then neither check it nor apply it.
A head that only some replicas hold would also stop the others from vouching for good, since they cannot tell a released fact from a stripped rival
until they have its head. Settling discarded orphans, so that they are compacted like other values, would acknowledge a removed device's writes.

## An orphan that did not fit failed every `sync`

Found by the load checker of the round's last check (seed 9106), and traced from its record. One guardian of a full journal held two small orphans for which the
others had no room. Its `sync` exited with 6 for good, and so did that of a guardian which fetched from it.

**Cause.** Any fact that did not fit was a shortfall, and only devices kept orphans back.

**Fix.** A fact of a seat that is below a base can never be acknowledged by itself. So on either side, it is no shortfall that such a fact does not fit, nor a receipt for it.
It is one as soon as any other fact is kept out too. Test: `an_orphan_for_which_others_have_no_room_fails_no_wake`.

**Cost.** Each wake still offers or fetches such an orphan until the first `full`.
