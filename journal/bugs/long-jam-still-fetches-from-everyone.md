# After a longer jam a phone still got a film from everyone

**Found by** the tester of refills (a model).

**How it showed.** The relays were down and four guardians listened. The phone's own path jammed for 11 s amid a film of 15.7 MB, but let small frames pass. The phone received 68 MB.

**Cause.** A trace showed that it fetched from only one of them. The other three had seen that nothing moved, and each gave the film unasked. The rule that ends a repeating link looked only at answers.

**Fix.** That rule looks at all chunks that a link brings. Of a gift and a phone's answer that bring the same, the gift ends, since the phone would ask for the answer again.

**Test.** `phones_that_all_begin_to_give_in_a_jam_do_not_all_go_on`, which took 131 MB for a film of 20 before.

**Cost.** A phone whose gift is not needed loses its link once, and dials again.

**A second cause.** The real phone still received 30 MB in most runs. Ending a gift that leads an answer did not change that, because one link carried both copies:
a peer that had begun to give was then asked, and went on with both.

**Its fix.** A phone ends its gift when it has an answer to send on the same link. The real phone received from 16.7 to 17.4 MB in four runs.

**Its tests.** `a_phone_that_has_begun_to_give_a_film_does_not_also_answer_with_it`, which took 18.7 MB for a film of 10 before, and the case `jammed-phone-gets-film-twice`.
A jam of the simulator's path never showed it, in 24 settings. A first peer that falls silent did.
