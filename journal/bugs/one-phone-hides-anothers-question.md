# One guardian's phone can use up a friend's visible pushes, and so hide another person's recovery
- **Promise:** P277, pushes.md, Visible pushes: "A stolen phone cannot flood a friend, or hide another person's question."
- **Trigger:** one phone guards four people whom Bob also guards. It passes on two requests to recover each, with `link`, `requests` and `approve`. Then Zoe, in whose journal it has no seat, asks to recover.
- **Expected:** Bob gets a visible push for Zoe at once, as in the manual's example.
- **Came:** eight pushes for the one phone's requests, and none for Zoe in 40 s. By the code, hers waits 8 hours. That Bob sees it in his next wake was not checked.
- **Cause:** crates/kinfold-core/src/relay/waking/timing.rs:98-102 counts by journal and in all, and not by who asked. So four journals fill `PUSH_QUESTIONS_MAX`.
  From reading, record.rs:179-181 also drops a question once eight others wait, where the manual says that further ones wait.
- **Repeats:** 3 of 3. The control, whose eight requests are all for one ward, passes.
- **Cure to try:** also bound the questions by the phone that brought them, or keep some of the eight for journals that have had none.

Found by the tester of apps (a model).

**Fix.** A waiting question names the phone that signed or brought it. One phone gets four of the eight pushes, and replaces only its own waiting questions. As many wait as a week can show, so the ninth is no longer dropped.
The name is packed beside the question's id, because relays of 0.8.0 share a service's records and would drop one of another layout with its token.

**Tests.** `one_phone_hides_no_question_of_another` and `questions_past_the_bounds_wait`.

**Cost.** The fifth question that one honest phone passes on to the same friend within 8 hours waits.
