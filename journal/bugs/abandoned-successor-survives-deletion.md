# Gap in 1eeb8020, plain use: an abandoned first successor keeps every value after the deletion

**Promise.** P80

**Trigger.** `succeed`, `abandon`, `succeed`, found, `abandon --former`, `delete-account`.

**Expected, and what came.** No copy of the values stays. Instead `status` still holds the first draft with all 3 MiB on day 120. I found no command that reads it.

**Cause.** `node/succession.rs:244` follows only the chain of claims, and `abandon` does not drop the copies of a draft as drop_successor does.

**Repeats.** 2 of 2, and twice in a longer script. The control passes.

**Cure to try.** Erase abandoned successors of an identity along with it.

Found by the tester of successors (a model).

**Open.** No cure has been tried yet. The case is in known-issues/cases/successors/.
