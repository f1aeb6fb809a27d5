# REGRESSION of 1462e276: the unasked copy now waits without limit, and then copies what a thief saved weeks later

**Promise.** P198, R20 rule 5

**Trigger.** b loses its data folder and joins while the former mailboxes are empty. Twenty days later c, a former device that never joined, overwrites one key and deletes another. Its sync refills the former mailboxes.

**Expected, and what came.** Nothing is copied unasked. Instead b copies both, and a shows the value of the thief as acknowledged, and the other key as deleted. Nobody ran `succeed`.

**Cause.** `node/succession.rs:385` leaves owes_copy set, and the pass that follows is not bounded by what the device had shown when it joined.

**Repeats.** 3 of 3. The control passes, and so does 0.8.0.

**Cure to try.** Bound the unasked pass to the own saves of the device and the heads that it had shown at `accept`. By reading, a wait for the mark on a metered link opens the same window.

Found by the tester of successors (a model).

**Fix.** The wait is undone: the one unasked copy runs at once, as in 0.8.0. What the device lost still counts as a gap, so `wait` and `abandon --former` go on refusing until the owner runs `succeed`. That one command is the cost. The case is in tools/cases/succession/.

**A check that changed.** `an_empty_former_journal_is_no_proof_that_all_is_copied` expected the late copy unasked. It now demands the refusal, and then runs `succeed`.
