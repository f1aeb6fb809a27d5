# Tails: why no small rule ends them

**Decision:** none yet. A thief with altered software and a bad relay can still [block a recovery](a-share-and-a-proof.md#what-is-left). Only the first option below was built. The others were argued.

A **tail** is the part of a run that goes on past a proven fact. It has the only signature, so a phone takes both or neither.

| Option | Verdict |
| --- | --- |
| Refuse all tails past the share | The expected failure then passes, and `a_named_fact_passes_an_honest_mailbox_that_has_it_only_with_a_tail` fails. A mailbox that has a fact is never given it again, so the thief needs no bad relay. |
| One room for all tails | The bad relay fills it first, and he leaves one tail on the honest relay. |
| A room for each relay's tails | A phone cannot tell the relays apart, so both get as much, T. Each of n guardians passes the bad relay's T on to the honest one, whose copies of named facts then have n times T. No T is enough. |
| Keep a tail's hashes, and not its facts | That takes no logs, but up to 32 KB for a fact that weighs 128 bytes. |
| Check the signature, and keep only the proven facts | The phone could not pass them on, and would close epochs on them all the same. |
| Let a proof stand for the signature | A lying guardian could then write in a device's name. |
| A mailbox asks guardians for their own runs, and phones refuse tails | It is the only one whose bounds close, since a guardian names what it holds. It needs the four parts below. |

1. A mailbox keeps further signatures inside its stored runs, and asks each closer for those at the ends of its own runs.
2. Twins compare and pass on those signatures. Otherwise the guardian may give them to one site, and the new phone ask another.
3. A mailbox sends named facts in runs that end at such a signature. One guardian's run may cross several of the mailbox's branches, and may end amid a row whose bodies lie in an object.
4. **Guardians must also name the ends of their orphans' runs.** Runs are joined as they travel, so every holder that is left may have a base's parent only with an orphan behind it. No closing names that orphan.
   Without this part, refusing tails would block a recovery after an ordinary removal, once a thief has filled the new phone's share. It changes what a closing says, so R11 needs its model run again.

Parts 1 to 3 are of no use until phones refuse tails, and that is safe only with all four.
