# A relay that stayed busy kept a recovery from ending

- **Found by:** a search for the mistake of [a wiped device](busy-relay-keeps-wiped-device-from-saving.md) elsewhere (a model).
- **Showed:** one closing of the recovery's commit named a pending film, which only that guardian and one relay had. The guardian was lost, and the relay answered `busy`. Three live guardians had closed, but the new phone never signed its base.
- **Cause:** a late closing may name a thief's write, so none stands in while the commit's own facts may still come. A relay that names them and refuses them kept that true for good.
- **Fix:** the wait ends once peers have refused those facts for a day, by steady time, with none arriving. It ends only in a wake in which they are refused again, so a phone that wakes daily still gives a sound relay its turn. `node/env/patience.rs` has both waits.
- **Argument (R11):** any quorum's closings name every acknowledged fact, so the choice loses nothing. It is the one that a phone makes at once if that relay is down, which the survival model covers.
- **Test:** `a_relay_that_stays_busy_with_what_a_lost_closer_has_named_delays_a_recovery_by_a_day`.
- **Cost:** after a day of an honest relay's overload, a late closing can settle a thief's write. `review` lists it.
- **A relay that keeps one answer going without end** was never refusing, and blocked the recovery still. The day now runs for it too, and it then has 10 s in a wake to bring any fact. `so_does_one_that_never_ends_its_answer` shows it.
  So an honest link that has brought none of those facts for a day, and no fact for 10 s, also lets a late closing stand in.
- **Left, by reading:** a busy relay still delays what else waits for all peers' facts: a new seat's repeating of its saves, and the proof of a guardian that lacks a challenged fact.
