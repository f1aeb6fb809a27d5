# A film that does not fit on a needed guardian's disk holds a recovery up

**Found by** the tester of clients (a model). **Half of it is open.**

**How it showed.** Tim's phone uploaded 30 MB and was lost. Three guardians were left, and Ann, one of them, had 20 MB free. The recovery never ended.

**First cause, fixed.** The film filled her disk and ended each wake before she voted. She now [turns it away](friends-film-takes-phone-down.md) and votes, and the new phone restores all the data.

**Second cause, open.** The other two closings name the film, so the new phone's base descends from it (R11). Ann cannot give a receipt for that base without the film.
The recovery ends once she makes room: `a_recovery_that_waits_for_a_guardians_room_ends_once_it_has_some`.

**Why it stays.** The suggested cure was a base without the film. But the closings cannot show that it was never acknowledged: those two and a lost guardian are a quorum.
Such a base could so drop an acknowledged save. And a receipt from Ann without the film would count a copy that does not exist.
The test is `known_issue_a_recovery_ends_though_a_needed_guardian_has_no_room_for_a_film`.
