# A page of zeros in `banned` lifts its bans at the next `ban`

**Promise.** P130. **Trigger.** The page reads as zeros on the primary. Later the operator bans another journal.

**Came.** The first journal syncs again, and its ban is erased from the relay's file too. The log says "members refill them", which no member does for a ban.

**Cause.** An earlier fix for 0.9.0 left this, but for bans it is the usual order: running relays read the table only after a write to it, and that write empties the page on the standbys. `strike_off_lost` (operator/mending.rs) then gives up rows that the relay still has in memory and in `.banned.service`.

**Repeats.** 2 of 2; the control passes. **Cure to try.** A ban is only its name, so put it back from the roll: `insert into banned select name from roll where list = 'banned' on conflict do nothing`. The same holds for `seats`.

Found by the tester of failovers (a model).

**Fix.** Mending puts lost bans and seats back from the roll. It leaves out a journal whose ban was ever lifted, since a hole in the roll could have hidden that.

**Test.** The case of this name, in tools/cases/operator/.
