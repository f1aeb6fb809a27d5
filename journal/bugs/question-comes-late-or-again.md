# A visible question comes late, or more than once

**Found by** a fixer (a model), by reading. **Open.** **Promise.** P277.

In both cases a relay sees the same in two histories, and must send in one but not in the other.

| How it shows | The two histories | Why it errs this way |
| --- | --- | --- |
| A provider delivers a question and answers 502. The relay sends it up to 14 times in 8 hours. Each replaces the last on the phone, and a wake ends them. | The provider took it, or did not. | Counting each try as delivered was the earlier rule. It held the warning of a thief's recovery back for 8 hours, which is worse. |
| A journal's first mailbox is down, or was wiped since the phone last woke. The second shows the question only after 8 hours. | The first mailbox showed it, or did not. Separate relays never talk to each other. | Showing it from both would double every question in plain use. The silent push comes at once, and a service has no such wait. |

The phone that uploads a question could say that it missed the first mailbox. That needs a new message, and would let a thief double his flood. It cannot know of a token that a wipe has cost.

**Tests.** `known_issue_a_provider_that_delivers_and_answers_502_gets_a_question_once` and `known_issue_a_question_is_shown_at_once_though_the_first_mailbox_is_wiped_or_down`.
