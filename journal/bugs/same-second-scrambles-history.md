# Saves of one second scramble a successor's history

**Found by** the tester of successors (a model). A regression of [an earlier fix](history-calls-the-older-value-latest.md). 0.8.0 passes.

**Promise.** P72.

**How it showed.** The tablet makes six edits, with a `succeed` after each, and the owner deletes the key. `get --history` gives v5, and v6 is third or sixth.

**Cause.** The history placed the values that were set aside by their dates, which tied. It also had the copy of each.

**Fix and test.** As for [a wrong clock](set-aside-value-outranks-its-descendant.md).
