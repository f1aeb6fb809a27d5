# A guardian change or a second recovery lost a removed device's cancel

[Consent](../destroy-only-on-consent.md) has since replaced this fix.

Found by reading, by a fixer (a model).

**How it shows.** A device cancels a compaction and is removed. A guardian change wins before another device has carried the cancel out, and nothing holds the compaction back.

Two recoveries in a row do the same. The case second-recovery-sheds-cancel, by the tester of space and cancels (a model), shows that on the real programs, and 0.6.0 has it too.
`sync` passes a cancel on as the vote on a recovery ends. The recovered phone never wakes again, and a second phone recovers. The compaction goes on waiting,
and 33 days after the cancel the deleted value is gone from `--history`.

**Cause.** Replicas kept a removed device's objections only for one generation, and took their absence for consent.

**Fix (R17).** `journal/compaction/former.rs`. Replicas also keep the objections of everyone who has been a device since the 64th last seat was given. An earlier seat counts as having objected to
the waits and requests that it saw. So does a removed device whose earlier key is that old.

**Argument.** The chain alone says whose word is kept, so all replicas keep the same. Each seat is either heard or taken to object, so no number of seats makes a cancel count for less. A thief who
uses up the 64 only has the waits cancelled, as it could with one seat. A removed device still has no say on a wait that began after its removal.

**Model check and tests.** `a_removed_devices_cancel_outlasts_guardian_changes_and_holds_no_later_wait`, which was the expected failure, and `a_cancel_that_is_no_longer_kept_still_holds_its_waits_back_and_no_later_one`
try each order on a production replica. `it_outlasts_two_recoveries_in_a_row` uses real nodes.

**Cost.** Up to 72 more statements of under 1 KiB. If 64 seats are given during a wait, it is cancelled. A cancel that 0.6.0 has already dropped does not come back.

**Tried.** Where a removed device's word is no longer kept, its removal counted as an objection to the waits from before then. The model passed in every order.
But each removal that a guardian change follows then cancels the waiting compactions, though nobody objected. With it, the disk in `tests/node/years.rs` grew to 23.9 MB, past its bound of 15.4 MB.

**Given up.** Keeping a statement only while a compaction from before its removal waits. That leaves out the requests that are still queued, and the keys of a device that is still seated.

**Ruled out.** A deletion that was queued and never proposed does not escape a removed device's cancel that has been passed on. `overtaken_by` refuses it, as `cancels/leaving.rs` shows.
