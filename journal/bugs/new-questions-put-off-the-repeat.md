# New questions put off the repeat

**Promise.** docs/pushes.md: "A stolen phone cannot ... hide another person's question", and "The other shows it again 8 hours later".

**Trigger.** The first mailbox is down. Cy passes on an honest recovery. Another phone passes on a request for that journal every 6 periods (hours; period_s = 2 here).

**Expected** a visible push after 8 periods. **Came** none at all in 30 periods, for the honest question or the thief's.

**Cause.** relay/waking/record.rs, `want_shown`: `is_replaced` drops anybody's waiting repeat (`it.is_repeat()`), and the new question is `FirstElsewhere` again.

**Repeats.** Each run on an earlier build of 0.9.0. The build before it shows 5 pushes, so it is new with an earlier fix for 0.9.0. CONTROL=1 passes.

**Cure to try.** Keep the journal's oldest waiting repeat, and drop later ones.

Found by the tester of the fixes of relays (a model).

**Fix.** No new question replaces a repeat.

**Test.** `new_questions_do_not_put_off_the_second_mailbox`.
