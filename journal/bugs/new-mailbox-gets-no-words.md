# A new identity's mailbox sometimes got no quorum's word

**Found by** two fixers (models), as a rare failure of `a_removal_while_mailboxes_were_down_is_not_missed`.

**How it showed.** An identity was founded and added a device, with all five guardians online. One of its two mailboxes went on saying that it needed a quorum's word, so look-ups stayed doubted.

**Cause.** A mailbox asks for a word only in an answer, so it sends each guardian one `Missed`. The guardian's question then waited for its turn, behind the other mailbox.
Meanwhile the first mailbox announced a digest that equalled the guardian's own, and that cancelled the question. The same could lose a mailbox's wish to tell of a gap, or to ask for lost bodies.

**Fix.** After a mailbox's `Missed`, or its `Busy` to a question, only a question ends what is due.

**Test.** `guardians_that_stay_online_vouch_for_a_new_identity_in_whatever_order_its_mailboxes_answer`. With 400 seeds, 17 failed before and none after.
Delays of up to a second never showed it, since the guardians then ask anyway. It takes delays of a few milliseconds.
The test on real sockets failed in 3 of 600 runs before, and in none of 1,600 after.

**Cost.** One more question to a mailbox that has asked for one.
