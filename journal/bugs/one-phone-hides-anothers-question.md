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

**Open.** No cure has been tried yet. The case is in known-issues/cases/pushes/.
