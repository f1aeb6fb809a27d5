# A later addition is refused as unwanted (regression, 283a4fe1; minor, fails safe)
**Promise.** P32, and the journal's "An addition that is asked for later goes ahead."
**Trigger.** Both devices remove a mislaid tablet. The laptop's wins, and Ann's is refused. The tablet turns up, and the laptop adds it before it has synced.
**Expected.** Done, as on base. **Came.** "that phone's removal has been asked for since", which is untrue.
**Cause.** `say_unwanted` (operations/unwanted.rs:33) notes the chain at the refusal, not at the asking.
**Repeats.** Deterministic. CONTROL=1 passes.
**Cure to try.** None may be worth it: the laptop cannot tell the order. Say so in the message and the journal.

Found by the tester of the fixes of agreement (a model).

**Open.** No cure has been tried yet. The case is in known-issues/cases/stalls/.
