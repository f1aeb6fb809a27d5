# A wiped guardian cannot fetch a fact again that has a tail, and the recovery never ends

**Found by** the tester of removals and recoveries (a model). The case of this name shows it. It came with [bypasses](../tails.md).

**How it showed.** Two guardians are lost. A thief with the unchanged program fills the other three past their shares, and gives one of them a note that the relays later get only with a tail.
That guardian closes for the recovery, which commits. Then it loses its data folder. The relays hold every named fact, yet the recovery stayed `committed`.

**Cause.** Past its share a phone took no tail. The only phone that could sign a bypass was the one that needed it.

**Fix.** A phone that is catching up has a [room for tails](../tails.md#a-phone-that-is-catching-up). It then holds the fact in a run of its own again, and gives the others their bypass.

**Tests.** `a_recovery_ends_though_the_only_guardian_that_had_facts_without_tails_is_wiped`, with whole nodes, and `every_named_fact_passes_though_its_only_guardian_is_wiped` in the model.

**Cost.** After each loss a phone can hold 2.25 quotas more of a thief's facts. One new row counts them. No message changes.

**What is left.** The room can be used up first, by a bad relay or by a thief who leaves more than 64 tails on the way. That guardian then waits as it did before. `known_issue_a_wiped_guardian_gets_its_facts_back_behind_more_than_64_tails` shows it.

The other rule, one tail for each head that the vault remembers, was [built too](../one-tail-for-each-head.patch), against c0bbb5e9. It passes the case and the model, and nobody can use it up. It fails where a tail forks the log. [Both rules together](../tails.md#both-rules-together) are no cure either.
