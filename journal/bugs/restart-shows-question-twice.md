# After a restart, both separate relays showed a question

**Found by** the tester of the operator's latest fixes (a model).

**How it showed.** The relays had restarted since the asking phone last met them. Its question was then pushed twice at once.

**Cause.** A phone [tells the second mailbox](question-comes-late-or-again.md) when the first has been wiped, and took any new generation for that (`node/net/stamps.rs`). A mailbox also begins one with each run of its relay.

**Fix.** A mailbox that has lost nothing since the phone's stamp says so, with the hint `Unbroken`. Without the hint, a new generation still counts as a loss.
A hint for a loss would be rarer, but a wiped relay of an earlier release would never send it, and the question would come 8 hours late.

**Tests.** `a_guardian_that_brings_a_question_says_whether_the_other_mailbox_is_down_or_silent`, which now has a restart and a wipe, and the case of this name.

**Cost.** A new hint, once for each phone and restart, which earlier phones skip. The question still comes twice if the first relay is of an earlier release, or has forgotten the phone's generation.
