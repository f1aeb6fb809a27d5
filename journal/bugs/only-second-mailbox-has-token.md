# Only second mailbox has token

**Promise.** P137 (visible pushes go out for a question), P124 (one relay can be restarted at will). docs/pushes.md allows a delay only "while the first is down".

**Trigger.** The journal's first mailbox is restarting during the one wake in which a guardian sends a new token. It is back before anyone asks. Then someone asks to recover.

**Expected** a visible push. **Came** none in 20 s (by the code, 8 hours), with both relays up.

**Cause.** relay/waking/plan.rs counts a `FirstElsewhere` question as delivered, though the first has no token. By reading, a wipe of the first, or a first with no `[urgent_mail]`, does the same.

**Repeats.** Each run on an earlier build of 0.9.0. The build before it passes, so it is new with an earlier fix for 0.9.0. CONTROL=1 passes.

**Cure to try.** The phone says with its registration whether its other relays hold this serial. The second shows at once if not.

Found by the tester of the fixes of relays (a model).

**Fix.** The phone marks its registration once the other mailboxes of its journals have taken the token. The second mailbox leaves a first showing to the other only under that mark.
The mark says "shared" and not "alone", so a lost message or a phone of 0.8.0 costs a double push, as under 0.8.0, and never a late one.

**Tests.** `the_second_mailbox_shows_a_question_at_once_unless_the_first_has_the_token_too`, and the case in tools/cases/relays/.

**Cost.** A new token takes one more round trip. A first mailbox that is wiped while the phone sleeps still counts as one that is down: the second sees the same as if it were sound.
