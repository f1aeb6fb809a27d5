# Gap in 1eeb8020, plain use: an abandoned first successor keeps every value after the deletion

**Promise.** P80

**Trigger.** `succeed`, `abandon`, `succeed`, found, `abandon --former`, `delete-account`.

**Expected, and what came.** No copy of the values stays. Instead `status` still holds the first draft with all 3 MiB on day 120. I found no command that reads it.

**Cause.** `node/succession.rs:244` follows only the chain of claims, and `abandon` does not drop the copies of a draft as drop_successor does.

**Repeats.** 2 of 2, and twice in a longer script. The control passes.

**Cure to try.** Erase abandoned successors of an identity along with it.

Found by the tester of successors (a model).

**Fix.** A deletion erases each abandoned identity that claims link to it, in either direction, and each abandoned draft. [The design and its costs](../accounting-by-hash.md).

**Test.** `deleting_a_successor_erases_a_former_identity_only_once_that_is_abandoned`. The case is in tools/cases/succession/.
