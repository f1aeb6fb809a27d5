# LOST DATA, gap in 1462e276: a third mark of 0.8.0 counts without the second pass

**Promise.** P203, R20

**Trigger.** Under 0.8.0, a runs `succeed` three times. The second pass copies a film of b, and moves a to a later stream. One wake is too short for the film, and a is lost. All phones upgrade, and b joins.

**Expected, and what came.** b copies its film or keeps the former identity. Instead `succeed --partial` copies 0, `wait` and `abandon --former` exit 0, and the acknowledged film is `not_found`. The journal has this under "Left", but known-issues.md does not.

**Cause.** `node/owner/copying/marks.rs:129`: any one earlier bulk log, here the first mark, passes for all earlier passes.

**Repeats.** 3 of 3. The control passes.

**Cure to try.** For a save that only an old mark in a later stream covers, look for its copy or an end of it in the successor. With neither, make it a value in doubt.

Found by the tester of successors (a model).

**Fix.** A mark accounts for no value, so the guesses about which old marks count are gone. [The design and its costs](../accounting-by-hash.md).

**Test.** The case alone, since it needs 0.8.0. The case is in tools/cases/succession/.
