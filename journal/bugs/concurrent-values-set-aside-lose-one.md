# Concurrent values set aside lose one

**Promise.** P22 (concurrent puts are both kept), P200 (listed until kept or discarded), P72 (history), P69, and cli.md (`--keep` exits with 7 if only clocks would tell).

**Trigger.** A key has "tea" and "milk" side by side, acknowledged. A stolen device's pending delete hides them. The owner follows the manual: `succeed`, found, `succeed`, `abandon --former`, `orphans --keep`.

**Expected.** Both values, or one in the history. **Came.** Exit 0. Only "milk" is left. "tea" is no value, no orphan and not in `--history`.

**Cause.** `keep_orphan` (node/orphans.rs:43) repeats one save, and then `end_doubts` deletes every value in doubt of that key. `doubted_of` (copying/doubts.rs) orders them by `saved_s`. Unlike a removed device's orphans, these are not in the key's history.

**Repeats.** Three of three. The control has no delete.

Found by the tester of people and their phones (a model).

**Fix.** Values in doubt have no order, so `--keep` exits with 7 for a key that has several. All [stay in its history](set-aside-film-cannot-be-read.md), also once one is kept or they are discarded.

**Test.** `values_that_are_set_aside_can_be_read_and_outlast_the_keeping_of_one`. **Cost.** The owner puts the one that she wants, and discards the rest.
