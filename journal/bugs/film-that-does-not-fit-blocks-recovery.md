# A film that does not fit on a needed guardian's disk holds a recovery up

**Found by** the tester of clients (a model).

**How it showed.** Tim's phone uploaded 30 MB and was lost. Three guardians were left, and Ann, one of them, had 20 MB free. The recovery never ended.

**First cause, fixed.** The film filled her disk and ended each wake before she voted. She now [turns it away](friends-film-takes-phone-down.md) and votes, and the new phone restores all the data.

**Second cause.** The other two closings name the film, so the new phone's base descends from it (R11). Ann cannot give a receipt for that base without the film, and the recovery waited for that receipt.

**Given up.** A base without the film could drop an acknowledged save, since those two and a lost guardian are a quorum. A receipt from Ann without the film would count a copy that does not exist.

**Second fix.** The recovery ends without that receipt (`Owner::base_awaits_only_room`). This changes R12. It must be whole and complete, which already prove that the phone has every acknowledged save:
the model `tests/agreement/completeness.rs` uses no receipt for a base. That receipt only makes the *settled* state whole. So until it comes, a read of that state is refused for each key that has an unsettled write from before the recovery.
A journal past its quota still waits, because its base may have to be replaced before any save descends from it.

**Test.** `a_recovery_ends_though_a_needed_guardian_has_no_room_for_a_film`, which also has what the test of making room had.

**Cost.** The owner can read, sign in and save. But her saves stay pending, and no change commits, until a third guardian has room for the film.
