# An edit on a metered link brought a replaced film back

**Found by** the tester of the clients' record (a model), on the real programs.

**How it showed.** One save had spared a film and another had replaced it. A device without the film merged the two, and the film showed again.

**Cause.** The merge carried the spare on, and the write that had ended the film no longer counted.

**Fix.** By [the one rule](../one-rule-for-values.md) a replaced write still ends what it did.

**Test.** `a_replaced_film_stays_gone_after_an_edit_by_a_device_that_never_had_it`.

**Cost.** None.
