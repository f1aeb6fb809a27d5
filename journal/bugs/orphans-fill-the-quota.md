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

Found by the load checker (seed 9106), and traced from its record. One guardian of a full journal held two small orphans for which the
others had no room. Its `sync` exited with 6 for good, and so did that of a guardian which fetched from it.

**Cause.** Any fact that did not fit was a shortfall, and only devices kept orphans back.

**Fix.** A fact of a seat that is below a base can never be acknowledged by itself. So on either side, it is no shortfall that such a fact does not fit, nor a receipt for it.
It is one as soon as any other fact is kept out too. Test: `an_orphan_for_which_others_have_no_room_fails_no_wake`.

**Cost.** Each wake still offers or fetches such an orphan until the first `full`.

## A full phone caught up without orphans

Found by `fleet hostile --kind edits`, seed 7310190, and caused by the fix above.

**How it showed.** `sync` said "caught up" on a full phone that lacked orphans which guardians held. A device then counted no orphan and called everything safe,
though a removed device's save was waiting to be kept or discarded.

**Fix.** A phone takes an orphan from a guardian, a leaver or its own relay into its reserve, as it takes a fact that a closing names. If even that has no room, the wake
says `full`. Only an orphan that a device or a friend offers is still excused: it stays on that peer, and a thief's word must open no reserve. This changes R16.

**Why it is safe.** Nothing is dropped, and nothing settles. The reserve has room for all that the sources together can have taken from a thief, whether or not a closing
names it. `models/room.rs` checks that, with a replica that takes every source's junk in every order with the commits, so taking some of it as orphans adds no state that it lacks.
Orphans stop at half of the reserve and at three quarters of the phone's total, and relays take none this way. So they leave room for take-overs and other journals.

**Tests.** `a_full_phone_takes_a_guardians_orphans_or_says_that_it_has_no_room` and `an_orphan_that_only_its_device_offers_takes_no_reserve_and_fails_no_wake`.

**Checks that changed.** `an_orphan_for_which_others_have_no_room_fails_no_wake` asserted that the others lack the orphan, and now that all hold the same. The simulator's
`wakes` excused the facts of any ended seat. It now also asks that the phone holds the base, and that the peer is neither a guardian nor a relay.

**Cost.** A full phone stores orphans that it used to put off until space came back. Past half of the reserve, which takes a thief, `sync` exits with 6.

## The simulator took a kept-back orphan for a pending save

In `edits` 93000444, a device that was added again caught up, and no peer had its save. The save was a small orphan in a full journal, which stays on its phone by the first fix.
The phone showed it as an orphan, and counted none as pending. The check knew that rule only for large orphans. It now also lets one pass that the phone shows as an orphan
while its journal is past the quota.

A model that did not write that change (573cb0e) read it and the trace. The old check was wrong: it took each save without an answer for pending, while the phone
counted 0 pending facts and 4 orphans, and so did not call itself safe. A save that shows as pending is checked as before. But the excuse was wider than the product's rule,
for large orphans too: a device keeps one back only once a base has left it out. The check now demands that base. By the letter, "a peer holds what the phone does" is
still untrue of such orphans. That comes with the known issue uploaded-orphans-keep-their-room.

## The attempt to free orphans

For the open case uploaded-orphans-keep-their-room. A survey took an orphan for replaced once a settled write dismissed it, and a compaction named it below the orphan's own head.
Replicas needed to hold such a head, but not to have settled it. A discarded film of 700 KB was then followed for 400 days on real nodes:

| Who held it | Result |
| --- | --- |
| Every phone | Freed everywhere |
| All but one metered device | Never freed. That device could not check the compaction, so devices cancelled it again and again. Each cancel ends all other waits too. |
| Only its own phone | Never freed, since no guardian had the head. |

It was given up there, because each way on risks more than space:

- A device that lacks the head could pass the check unseen. A thief could then have an orphan dropped that nobody has discarded, which may be a save's only copy.
- Everyone could be made to fetch the head. But nothing keeps an orphan through a guardian change or a wipe. A guardian that gets a part of the log without bodies, and never its
  head, cannot tell it from a stripped rival, and would vouch for nothing again.
- Settling a discarded orphan, so that it goes like any value, acknowledges a removed device's write (P63).
- Leaving orphans out of the count frees no disk. A thief makes orphans at will by adding and removing seats, so it needs a bound, and is then just a larger quota.

A sound cure needs orphan heads that are carried like acknowledged facts without being so, which is a change to R9 and R10. Until then, raising `journal_bytes_max` gives the room back.
