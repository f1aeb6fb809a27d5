# A relay that died amid a refetch kept an online device from reading and saving

**How it showed.** A wiped device stayed `catching_up` for as long as the only relay with its pending save was down. One `sync` ended that.

**Cause.** The wait for a lost peer was written twice. One place gave up after 30 s. The other, which keeps a device unsure of its own saves, never did.

**Fix.** Both use `Topic::awaited_logs`. After 30 s the save counts as lost, as it would in a new wake, and later writes dismiss it in case it turns up.

**Test.** `a_save_that_only_a_dead_relay_has_is_awaited_for_half_a_minute_and_undoes_no_later_one`.
