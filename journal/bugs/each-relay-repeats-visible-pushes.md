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

**Fix.** A journal's mailboxes plan the same visible pushes and count them all, but each sends only its own (`relay/waking/question.rs`). The first by the list's ranking shows a question. The other shows it again after 8 hours, if the phone is still unheard. Relays take turns at the reminder.

| Other rule | Why not |
| --- | --- |
| The second shows it after 90 s | A sleeping phone still gets both. |
| Only the first ever shows it | A relay that is down for days hides the question for good. |
| Each has half the counts | An objection would often wait 8 hours behind its question. |

The second cannot tell a first that has pushed from one that is down, so no rule gives both the bound and a prompt push.

**Tests.** `separate_relays_together_keep_the_bounds_and_each_shows_every_journal`, `separate_relays_take_turns_at_the_weekly_reminder`, and the case in tools/cases/relays/.

**Cost.** While a journal's first mailbox is down, its visible pushes are 8 hours late. The silent push for the same question is not. Reminders from separate relays are 4 hours further apart.
