# A relay that was killed just after storing a request never pushed it

**Found by** the tester of connectors (a model). **Promises.** P275, P277.

**How it showed.** A relay was killed within about 100 ms of confirming a recovery's request. It sent no push for it after its restart, so the owner's device was not warned until it woke by itself.

**Cause.** The notes of whom to push stayed in memory until the next plan, and nothing worked them out again.

**Fix.** A mailbox commits a small mark with each question. Its relay removes the mark once the phones' records have the notes. A member's question or the sweep finds a mark that is left, and notes the open questions again.
A mark is left if it is from before a lone relay's start, or is a minute old.

**Given up.**

| Cure | Harm |
| --- | --- |
| Work all needs out again after a start. | A record does not say when its phone was last heard. So each restart would push all open questions again, to phones that have seen them. |
| Confirm a request only once its notes are stored. | The guardian's next wake finds the mailbox level, and gives nothing again. And a service keeps the notes in another cell. |
| Tell a left mark by the store's run. | A store that is opened again after a disk error can keep its run. |

**Tests.** `a_relay_that_crashes_just_after_storing_a_request_still_pushes_the_owner` and `a_service_pushes_the_owner_whenever_the_relay_that_took_a_request_dies`.
`a_restart_pushes_nobody_who_has_seen_the_request` guards against the first cure's harm.

**Cost.** One more commit for each statement that asks a question, and one more row read for each comparison. After such a crash the push waits for a member's next wake or the sweep, and a phone that has seen the question can get it.
Silent pushes have [a mark of their own](crash-after-a-save-wakes-nobody.md).
