# A relay that the app no longer lists goes on pushing to a removed token, or to the old handset

**Found by** the tester of clients and connectors (a model). The case of this name shows it.

**Trigger.** No fault. A guardian's app gets other `relays`, while her ward's journal stays on the first one. She runs `push-token remove`, and syncs.
In the twin (`MOVE=1`) she moves to a new handset, whose app lists the other relay.

**Expected.** The first relay, with which her wakes are still level, drops the token.

**What came.** It sends the token the next recovery's visible question, and silent pushes. So a handset that was given away shows her friends' questions, and her new one gets none from that relay.
By the code, that lasts for 270 days, or until the provider calls the token dead. No call can end it.

**Cause.** `on_takes_tokens` (crates/kinfold-core/src/node/net/link/push_token.rs) notes a relay's book only if `is_own_relay`, so that no stranger's relay learns the token.
`register` sends nothing without a book, and so also holds back a removal, which has no secret, from a relay that has the token already.

**Repeats.** Every time, both ways. Both controls pass. It shows on 1f96463d too.

**Fix.** A relay that is not the app's own is told to drop the token, unless it has taken this very one. It never gets a token. Its answer stands for a day, in a row of its own.

**Rejected.** Withdrawing the token from every such relay. A guardian whose app has moved ahead of her ward's journal would get no more questions from there.

**Test.** `a_former_relay_keeps_a_token_only_until_the_app_gives_that_up_and_gets_no_other`, and the case.

**Cost.** One message and its answer a day, for each such relay that takes tokens. A relay with which the phone no longer syncs cannot be told, and drops the token after 270 days.
