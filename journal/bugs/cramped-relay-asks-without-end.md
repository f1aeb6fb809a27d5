# A nearly full relay had a phone ask without end

**Found by** the fixer of mailboxes (a model), in the test of [another bug](full-relay-never-refills-object.md).

**How it showed.** A recovering phone lacked a lost object. It and the relay exchanged questions and answers as fast as the link allowed.

**Cause.** A cramped mailbox prompts a listener twice for each change in what that one holds. The phone took turns with marked and exact questions, which count differently, so each looked like a change.

**Fix.** Only a higher count, or a change in the mailbox, allows more prompts.

**Cost.** None.

**Test.** `a_relay_that_is_nearly_full_has_a_lost_object_refilled`.
