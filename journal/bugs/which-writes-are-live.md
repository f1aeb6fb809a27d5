# Reads and writes disagreed on which writes are live

Cases: replace-key-reads-old-value, replace-key-conditional-put-loses-edit, deleted-value-returns-after-new-key, discarded-orphan-comes-back,
put-if-replaces-hidden-write, wait-ok-over-hidden-orphan, orphans-keep-picks-replaced, discard-drops-concurrent-value, watch-misses-orphaning.
Found by the testers of the command line, the library, the core under load and the review's suspicions (models), on 6a26ea1.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After `replace-key` a device read the value from before its own save, and `put_if` replaced an edit unseen. | Reads took every unsettled write of a departed seat for an orphan, while writes built on some of them. | One set, `live`: what is settled or below a current device's tip. Reads, states and counts all use it. |
| An orphan that the owner had deleted or edited settled later, and won. | The write only hid it, by key number and only while it was unsettled. | A write **dismisses** the orphans that its author held (R5). |
| An orphan that nobody had seen was hidden, and `wait` said that all was well. | The same hiding. | Only a write that dismisses it ends it. |
| Of two orphans in two lanes, the replaced one was shown and kept. | Orphans were not ranked. | They are. |
| `--discard` dropped a concurrent value. | Any save replaces all of a key's values. | It is a `conflict` for such a key. The program does the other keys and names those. |
| `watch` missed a value that a removal took back. | Only indexing reported changes. | `note_orphaned` names the keys whose writes became orphans, or stopped being so. |

## The change to R5

A write's plaintext lists logs, each with a position. It replaces the writes of its key there, as if they were its ancestors, but settles
nothing. It repeats the lists of the writes that it replaces, so a compaction of those changes nothing.

- **Replicas agree.** The list is in the fact. It counts only against a seat that had left before the epoch of the write's key, or against a log
  of which the write descends from a successor. The chain and the write's own ancestors fix both.
- **No view goes back.** The rule only lets a later write replace an earlier one, whichever settles first.
- **A thief gains nothing.** A list cannot reach a log that is still being written. All that it can replace, a delete could too.
- **Old facts mean the same.** A write with no list replaces no settled write that it did not, and still hides the earlier seats' orphans that have no list either.

`tests/node/live/model.rs` checks it on real nodes, in all 120 orders of two writes, two wakes and the end of the seat, for a put, a delete and a
removal: a settled put is a value unless a settled write's author was shown it. The other tests are in `tests/node/live.rs`. Six runs of
concurrent conditional saves on three devices through the Python bindings, with 42 new keys among them, ended with exactly the values that nobody had replaced.

The case discarded-orphan-comes-back named a value and its orphan through one `get --json`, which now names only the version that it prints. Its
corrected copy reads both with `--nth`, asserts the same, and still fails on 0.6.0.

**Cost.** One byte a save, and about four for each log listed. The wire is at version 4, since 0.6.0 would pass over such a fact. Once a seat or a
log has ended, each save reads its key from the index. An orphan that arrives after its key was written is shown, last, until the key is
written again. A write lists at most 64 logs, the orphans' first. If it needs more and its key has writes in over 64 logs, it lists none.

**Given up.** Naming the orphan as a parent: that settles the log below it, a thief's writes too. Letting every write under a later key replace a
departed seat's settled writes: that drops an edit which nobody saw, and changes what old journals show. Answering `busy` until the other device's
base arrives: that device may sleep for good.

## Discards from before the upgrade

Case old-discard-comes-back, found by the tester of reads, compaction and cancels (a model). A write of 0.6.0 has no list, so an orphan that it hid was a
concurrent value once it settled.

In its first full wake, an upgraded device now saves a delete for each such key. The delete lists the orphan, and is in a fresh log with no parents. So it
replaces the orphan alone, and every put survives it. Test: `an_orphan_that_an_old_write_hid_stays_replaced_and_no_other_value_goes`.

**Cost.** One log, and a fact for each such key, on a device that holds such orphans. The old write does not say whether its author held the orphan, so one that
came after it and before the upgrade is replaced too. 0.6.0 never showed that one, and it stays in the history. An orphan that settles before
any device that holds it is upgraded is a concurrent value, as it was in 0.6.0.

**Given up.** Saving the key again: that undoes any edit or delete that another device makes at the same time.

**That delete could erase an acknowledged value** (upgrade-deletes-acknowledged-value, found by the tester of upgrades, a model). Its list reaches the earlier writes in the orphan's log too. The device
had checked only that its own latest view had replaced those. If the edit that did so was pending, the delete settled without it, and the key had no value.

The first cure saved the delete only behind a small, settled edit, which left the other orphans to come back. The delete now names the edit, and counts only in a view that has it.
So each view is what it would be had the edit carried the list (`an_orphan_that_a_pending_or_large_edit_of_an_earlier_release_hid_stays_replaced`). It also reaches no write below the orphans.

Waiting for a large edit to settle was given up, since a metered device would still get the delete without it. Naming only the orphan's position is not enough either. The orphan replaces the
value before it, so the key would have none if the orphan settled without the edit (`a_key_keeps_a_value_if_its_orphan_settles_without_the_old_edit`).

**An old write hid saves from after the upgrade** (old-write-hides-later-save, found by the same tester). A removed tablet was upgraded, saved offline and was added again, and `wait` said that all was acknowledged.
No write of 0.6.0 can have held an orphan that has a list, so it now hides none. Only a key with writes in over 64 logs keeps the old rule, since today's writes may list nothing there. The test is
`an_old_write_hides_no_orphan_of_this_release_and_no_list_keeps_that_from_being_discarded`. The older tests of discards now write their orphans as 0.6.0 did.
