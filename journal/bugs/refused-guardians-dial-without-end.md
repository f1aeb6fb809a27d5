# Refused guardians dialled again without end

**Found by** a developer (a model), who counted why the links of [an overloaded cell](../ten-times-the-ceiling.md) ended.

**How it showed.** Two relays closed 5,000 guardians' links a second, and each guardian was back within 1.5 s. Nothing was lost, and no answer was wrong.

**Cause.** The 30 names of a guardian that the door has refused count against [the budget](../a-budget-for-links.md), which keeps about 4,700 such links. It evicted the rest with a `busy` of 500 ms.
A phone doubles its wait only on one link, so each came back for a handshake and a new refusal, and pushed out the next. Only the line counted a crowd, and these never reached it.

**Fix.** A link that is evicted while it is refused leaves with the crowd, and counts towards refusing the last ranks before their handshakes. One that has brought a save, or ranks as waiting for one, does not.

**Tests.** `refused_guardians_for_whom_there_is_no_room_stay_away_with_the_crowd`, and `a_phone_that_waits_for_its_save_is_not_sent_off_with_them`.

**Cost.** Such a guardian returns after 30 to 90 s, even if the overload ends sooner, and for up to 20 s after it some guardians are refused unseen. Those that the relay has kept by then are about 18 s of its work on four cores. No round, confirmation or format has changed.
