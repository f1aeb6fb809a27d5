# After a longer jam a phone still got a film from everyone

**Found by** the tester of refills (a model).

**How it showed.** The relays were down and four guardians listened. The phone's own path jammed for 11 s amid a film of 15.7 MB, but let small frames pass. The phone received 68 MB.

**Cause.** A trace showed that it fetched from only one of them. The other three had seen that nothing moved, and each gave the film unasked. The rule that ends a repeating link looked only at answers.

**Fix.** That rule looks at all chunks that a link brings. Of a gift and a phone's answer that bring the same, the gift ends, since the phone would ask for the answer again.

**Test.** `phones_that_all_begin_to_give_in_a_jam_do_not_all_go_on`, which took 131 MB for a film of 20 before.

**Cost.** A phone whose gift is not needed loses its link once, and dials again.

**Open.** The real phone now receives 30 MB in most runs, and 17 in some. Ending a gift that leads an answer did not change that. In the first trace one link alone carried two copies, so that peer apparently
both gives the film and answers with it. No cure was tried. The case is `known-issues/cases/stalls/jammed-phone-gets-film-twice.sh`.
