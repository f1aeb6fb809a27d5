# Separate relays each send every visible push, so the bounds on them are doubled
- **Promise:** P277, pushes.md, Visible pushes: "A question is shown at most once in 8 hours. In that time a phone gets at most two for one journal, and eight in all." It makes no exception for separate relays.
- **Trigger:** plain use. Two relays with the same list and settings, a guardian with an FCM token, and a request to recover.
- **Expected:** one push for one question, and two for three questions about one journal.
- **Came:** two pushes for one question, and four for the journal within 20 s. A collapse key replaces the shown notice, but each is a push of its own.
- **Cause:** `Timing::visible` (crates/kinfold-core/src/relay/waking/timing.rs:90-115) looks only at this relay's record. Unlike `silent`, it ignores `turns`.
  By the same code, each relay would send its own weekly reminder (P278), and a phone that uses more relays could get eight questions from each. Those two were not run.
- **Repeats:** 3 of 3. The control, with one relay, passes.
- **Cure to try:** let the mailbox with the first place show a question at once, and the other only after `turn_ms` without hearing the phone. Divide the counts, or say in the manual that they are for each relay.

Found by the tester of apps (a model).

**Open.** No cure has been tried yet. The case is in known-issues/cases/pushes/.
