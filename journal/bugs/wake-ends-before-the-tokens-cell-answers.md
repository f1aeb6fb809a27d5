# In a service of several cells, a wake can succeed without sending the phone's push token

**Found by** the tester of clients and connectors (a model). The case of this name shows it.

**Trigger.** Two cells. The phone's key, and so its token, belongs to one, and all its journals to the other. It sets or removes its token, and syncs as the manual says. The first cell answers later than the second: the script pauses one of its relays for 0.5 s.
With no fault at all it happened in 2 of 240 first wakes on loopback. A cell that stays the slower one should do it in every wake.

**Expected.** The wake waits its 3 s for the token's answer, or says that it has not had one.

**What came.** `sync` exits with 0 after 3 ms, and has sent no registration. `push-token` lists no relay. The next recovery's question goes to the removed token.
In the twin (`SET=1`) it goes to the replaced token, and the new one gets nothing. So no push can cause the wake that would mend this.

**Cause.** The phone registers only once it has heard `TakesTokens` (crates/kinfold-core/src/node/net/link/push_token.rs:92), which the cell of its key sends.
The forwarder greets that cell with an empty frame that nothing awaits (relay/forwarding/front.rs:309 and 364). So the other cell's answers can come first, and the link then counts as idle (node/net/link.rs:42).

**Repeats.** Every time, both ways. Both controls pass. It shows on 1f96463d too.

**Fix.** If another cell answers first, the forwarder puts the hint `BookFollows` ahead of that. A phone that has anything to register then waits its 3 s for the book.

**Rejected.** A `TakesTokens` from the forwarder, which does not know the book: earlier phones would send a dead token again in each wake. Holding the other cells' answers back: one slow cell would slow the wakes of all.

**Test.** `a_phone_hears_that_it_may_register_before_any_cell_can_end_its_wake`, and the case.

**Cost.** One more kind of message, which earlier phones skip. A wake with a token now lasts until the slower of its cells has answered, for 3 s at most before the book and 3 s after it.

**The case** ends once the wake has succeeded with no answer about the token. It first went on to a recovery, to show the push itself.
On a machine with a load of 250 on 32 cores, three other guardians once had no question within 60 s of that. It is not traced.
