# A guardian change or a second recovery loses a removed device's cancel (open)

Found by reading, by a fixer (a model). `known_issue_a_removed_devices_cancel_outlasts_guardian_changes_and_holds_no_later_wait` shows it on a production replica.

**How it shows.** A device cancels a compaction and is removed. A guardian change wins before another device has carried the cancel out, and nothing holds the compaction back.

Two recoveries in a row do the same. The case second-recovery-sheds-cancel, by the tester of space and cancels (a model), shows that on the real programs, and 0.6.0 has it too.
`sync` passes a cancel on as the vote on a recovery ends. The recovered phone never wakes again, and a second phone recovers. The compaction goes on waiting,
and 33 days after the cancel the deleted value is gone from `--history`.

**Cause.** Replicas keep a removed device's objections only for one generation, and take their absence for consent. `Journal::former_device` knows only the seats of
this generation and of the epoch before it, so `turn_over` deletes the cancel.

**Tried.** Where a removed device's word is no longer kept, its removal counted as an objection to the waits from before then. The model passed in every order.
But each removal that a guardian change follows then cancels the waiting compactions, though nobody objected. With it, the disk in `tests/node/years.rs` grew to 23.9 MB, past its bound of 15.4 MB.

**Left to try.** Keep a removed device's statement for as long as a compaction from before its removal waits. It needs a bound that a thief's seats cannot use up.

**Ruled out.** A deletion that was queued and never proposed does not escape a removed device's cancel that has been passed on. `overtaken_by` refuses it, as `cancels/leaving.rs` shows.
