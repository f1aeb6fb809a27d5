# Saving

The corner cases and tests of [saving.md](../../docs/protocol/saving.md), which has the main rules.

## R1. Logs

**Rule.** Each device appends its facts to two hash-chained logs, its **lanes**. A value of over 64 KiB goes into the **bulk lane** in chunks,
and shows only when it is whole. All else goes into the **main lane**, so that a note [need not wait for a photo](../../docs/protocol/order.md). A full journal has [a third log for deletes](space.md#deleting-from-a-full-journal).

A fact's **ancestors** are the earlier facts of its log, and the facts that it names with all of theirs. It names its own device's main lane, and the other devices' as far as those are [settled](#r5-state).
A replica stores a fact only once it has its ancestors. So the last fact of each log, its **tip**, tells the replica whether a fact is new.

No save descends from another device's pending fact. That device may have been removed, and the save would then settle a thief's writes.
So a save can be acknowledged before another device's that its app had read.

The names and values in facts are encrypted. Facts travel in **runs**, in which one signature on the last fact vouches for all before it.
A **batch** of puts and deletes is one run, so a replica holds all of it or none. A write descends from the end of a run, so a batch also settles whole.
While a batch is pending in the bulk lane, its device writes the keys that it deletes behind it. Another device's write of such a key may settle first, so it **spares** the deleted value.
That value then shows after it in any view without the batch, unless some other write has replaced it.
Every signature covers its kind and its journal, so nobody can use it elsewhere.

**Tests.** `forged_and_cross_identity_facts_are_refused`, `on_a_metered_link_a_photo_waits_and_a_later_note_does_not`, the model `tests/node/removals/model.rs`, and the simulator's `parents` checker.

## R2. Forks

**Test.** `a_cloned_device_forks_its_log_and_both_branches_survive`.

## R3. Receipts

**Rule.** A guardian's **receipt** says: "in epoch e, these heads and their ancestors are on my disk". Its **closing** (R9) says the same as the epoch ends.

- A guardian signs one receipt for the main lanes, and one for each device's bulk lane. So a device sees its photo acknowledged without fetching the others' photos.
- A replica keeps each guardian's newest receipt of each of those kinds in each epoch, and its closing of each epoch.
- It stores a receipt only together with the facts that the receipt names.
- It never replaces a receipt or closing with one that vouches for less, even a newer one.
- It never replaces a closing whose facts it holds with one whose facts it lacks.
- A head in a receipt counts only if its author is a device in that epoch.
- A guardian that has been told to drop its copy signs no more receipts or closings. Its earlier ones still count, as a lost guardian's do.

**Tests.** `src/journal/tests/merge.rs`, the model check `src/journal/tests/models/receipts.rs`, and the transcript `a_receipt`.

## R4. Acknowledged

**Tests.** `a_save_is_acknowledged_though_no_two_phones_meet`, `receipts_from_after_its_removal_do_not_acknowledge_a_devices_write`,
and the simulator's `durable` checker.

## R5. State

**Rule.** The **settled** facts are the acknowledged ones and their ancestors. The state is computed from those alone.

- A write replaces the writes of its key that are its ancestors, and those that it lists, [by hash](#listing-a-hash) or [by place](#dismissing-a-write).
- If two devices put one key and neither had seen the other's write, both values are kept. They are ordered by their number of ancestors, and then by hash.
- If one of the two deletes the key, the other's put survives.
- The owner's devices also show unsettled facts, marked as **pending**.

**Tests.** `order_duplicates_and_splits_do_not_change_the_state`, `concurrent_puts_are_kept_in_one_order_and_survive_a_concurrent_delete`,
and the simulator's `forward` and `shows` checkers.

A device answers `busy` to a save while it holds facts that it cannot decrypt yet, since the save may replace those. But a thief could write under a data key that never comes.
So if a fact's data key is of an epoch that the device has not heard of, its saves neither wait for that fact nor replace it.

### Listing a hash

**Invariant.** A write replaces what its device showed, and settles none of it.

**Rule.** A write lists the hash of each write that it replaces and must not descend from: another device's pending one, and a large value if the new write is a note or a delete.
It also lists what its ancestors had listed, until it descends from that too. If only a replaced write's list hides another, no compaction drops its last fact before that other. A write that a compaction has dropped counts as replaced.

A list holds up to 38 hashes. The write descends from older settled writes, and each older pending one gets a **rider**: a small fact, saved just before, that names it.
A write also replaces what its ancestors' riders name. A compaction drops a rider once the write that it names is gone.

Releases up to 0.9.0 do not heed a hash. So an edit descends from all that it replaces until every device has upgraded and synced.
After that, a device refuses to add a phone of such a release. An only device refuses from its first list on. A recovery seats such a phone, but guardians give it no [key shares](../../docs/protocol/keys.md) until it has upgraded.

**Example.** Ann removes her stolen tablet. The thief then deletes her will and changes her IBAN, and her laptop gets both before it hears of the removal. She corrects the IBAN there.
That save is acknowledged, and her will stays.

**Tests.** The model `tests/agreement/descent.rs`, and `tests/node/space/lists.rs`.

### Orphans

### Dismissing a write

**Invariant.** A value that its owner has replaced does not come back, even if it settles later.

**Rule.** A new write cannot descend from an orphan, since that would settle what a thief may have written. Nor can it descend from a save that its device has lost.
So it lists them instead, which **dismisses** them. They are then replaced, but not settled.

| A write dismisses, for its key | Remark |
| --- | --- |
| The orphans that its device holds | |
| Its device's own lost saves | Only a plain save dismisses these. A conditional save does not, and nor does keeping or discarding an orphan. |
| All that the writes before it dismissed | |

A place in a log cannot name a lost save, because a phone that is put back from a snapshot of its whole disk uses the place again. So each write carries
its time and the random name of its **sitting**, which lasts from the app's opening the phone's folders to its closing them. A write dismisses lost saves by naming their sitting, with
their places and times. The vault remembers up to 32 sittings that have unsettled writes. With more, it **joins** the oldest into one entry that has no name.

A joined entry could also cover a save that a snapshot makes later. So a plain save that needs one is refused until its device has replaced its key, and no device runs 0.9.0 or earlier. The snapshot's saves are then orphans,
and its phone shows them whatever a joined entry says. A conditional save needs no such entry.

A lost save replaces nothing, unless it turns up. So if it was the only write to replace another device's value, that value shows again, also beside later writes that did not see it.

**Example.** Ann loses a pending save, writes that key again, and is then put back from a snapshot. Her next save has the lost one's place but another sitting.
So it is not dismissed, and it shows.

**Tests.** `tests/node/repairs/snapshots.rs`, and the model `src/node/env/stretches/model.rs`.
