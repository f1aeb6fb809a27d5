# One lost leaf stops all backups, and no relay notices

**Promise.** docs/service.md: "If every copy has lost a row, the relay logs that, and members refill its mailbox."

**Trigger.** A page of `leaves` with an acknowledged photo reads as zeros on the primary. Another journal's upload then uses the table.

**Came.** Each `service backup` exits 1 with "table leaves has lost a row; ... switch over". All members wake, but none needs the old leaf, so no relay reads it, mends, or has it refilled. A switchover does not help.

**Cause.** operator/held.rs:168 finds the loss, but only a relay's own failed read starts `mend`.

**Repeats.** 3 of 3, one with the switchover; the control passes.

**Cure to try.** As for `zeroed-roll-blocks-backups`.

Found by the tester of failovers (a model).

**Fix.** A backup or a move that meets damage mends it, and starts again.

**Test.** The case of this name, in tools/cases/operator/.
