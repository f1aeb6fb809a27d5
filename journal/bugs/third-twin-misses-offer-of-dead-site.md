# A twin that had missed an offer heard nothing for a minute

**Found by** the tester of rounds (a model), on the real programs.

**How it showed.** A site died when one twin had a save and the farther one had not. The phones on that one heard of it after 52 s. With only the link between two twins cut, a save was acknowledged after 112 s.

**Cause.** Nothing but a tour passed on what a relay had only taken. A listener on the middle relay used to hide that, by the round that it needed. Loans spare that round.

**Fix.** A sender tells each twin up to which round the third has replied, with `Spread`. If that word has not come 2 s after an offer with goods, the taker gives the mailbox a round, whose digest makes the third pull.
It does so at once if the sender is sure and reports no sure third, and never if the third is out of reach, unsure or slow. A relay that loses a twin also tours the other, for the pulls that the loss has cut short.

**Rejected.** Only the report and the tour. Both need somebody to notice the silence, and in a quiet cell nobody is owed a reply when the sender's machine stops.

**Tests.** `twins/tests/bridging.rs`, `with_guardians_behind_a_failed_link_a_save_and_a_vote_take_seconds`, and the case of this name.

**Cost.** A round has one more message of a few bytes for each twin, and a lost twin costs each of the others one tour. Behind a broken link, an offer takes a round and a pull more.
A twin of the first revision neither says nor is told `Spread`, so its offers are passed on only by its report.
