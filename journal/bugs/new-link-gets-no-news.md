# A link that replaced a silent one got no news

**Found by** timing `put --wait` just after a relay had frozen: one run in ten took 3.1 s in place of 1.

**Cause.** A phone listens to one mailbox of a journal. A new link comes up just before the silent one goes down, so its first question could say that the phone listens elsewhere.
The old link's end then only made a comparison due, and an answer that showed the two to be level cancelled that. From then on, all news came as `Changed`, 2.25 s late, until the next question.
The same happened with two separate relays, if one was lost while the other was answering.

**Fix.** Only a new question can make a link the one that pushes, so no answer to an earlier one cancels it. The same holds when a peer with the turn has stalled.

**Test.** `a_phone_that_loses_the_link_it_listens_on_amid_a_question_listens_on_the_other`.

**Cost.** One more question, in that race only.
