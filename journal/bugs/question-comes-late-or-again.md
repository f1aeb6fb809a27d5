# A visible question comes late, or more than once

**Found by** a fixer (a model), by reading. **Partly fixed.** **Promise.** P277.

## The first mailbox is down or wiped

**How it showed.** The second mailbox showed a question, such as a thief's recovery, only after 8 hours. The silent push came at once.

**Cause.** The second leaves the first showing to the first, and separate relays never talk to each other.

**Fix.** The phone that brings a question sees both. It sends the hint `Alone` if the other mailbox cannot be reached, refuses it, is 4 s behind, or has been lost since this phone last met it.
The second then shows those of the last minute's questions that it has left to the first.

| Other rule | Why not |
| --- | --- |
| The second shows it too, after 90 s | A sleeping phone gets each question twice, in plain use. |
| The second shows it unless a phone says that the first has it | The same, whenever a wake is cut short or the phone is of an earlier release. |
| The second dials the first | Relays would have to reach each other, and a firewall would double every question. It would still miss a first that dies just afterwards. |

**Tests.** `a_guardian_that_brings_a_question_says_whether_the_other_mailbox_is_down_or_silent`, `the_second_mailbox_shows_a_new_question_once_if_it_hears_that_it_is_alone`, and the case `question-waits-for-first-mailbox`.

**Cost.** A new hint, which earlier relays skip. A question comes twice if the first was only out of that phone's reach. A thief with altered software can always say so, and then each mailbox keeps the bounds for itself, which doubles them.

**Open.** It is still late if no phone sees the fault. Take two histories in which the first mailbox stores the question, and the phone goes to sleep. In one the first then shows it, and in the other it dies before that, for a day.
The second gets the same frames in both. To show it at once in one is to show it twice in the other, where nothing has failed. So no rule of the second's keeps both promises.
`known_issue_a_question_is_shown_at_once_though_no_phone_sees_the_first_mailbox_fail` shows that.

Three more cases stay that a rule could cure. The first was wiped, and the phone that brings the question has met it since. That phone is of an earlier release. Or the second is a service that keeps the phone's record in another cell.
For the first of those, each member could tell the second which generation of the first it has met.

## A provider delivers and answers 502

The relay sends the question up to 14 times in 8 hours. Each replaces the last on the phone, and a wake ends them. The relay sees the same whether or not the provider took it.
Counting each try as delivered was the earlier rule. It held the warning of a thief's recovery back for 8 hours, which is worse.

**Test.** `known_issue_a_provider_that_delivers_and_answers_502_gets_a_question_once`.
