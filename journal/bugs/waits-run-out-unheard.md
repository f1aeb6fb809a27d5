# A phone that stayed online took an old answer for a new one

Cases: cut-off-guardians-outrun-cancel and served-wait-runs-unheard, found by the tester of the core under load and faults (a model). 0.6.0 has both.

**How it showed.** Guardians under `serve` were out of reach when a deletion's wait ended. They approved the end, and the identity was erased although
the owner's cancel had lain in both mailboxes in time. A recovery's wait ran out in the same way before the request had reached anyone.

**Cause.** "A phone fetches before it signs" was a flag that was set once, and stayed set for as long as the phone was online. Clearing it when the last link ends is
not enough, since a phone that has slept does not know yet that its link is dead.

**Fix (R12, R17, R18).** `hear_afresh` sets aside all answers so far, and asks each peer again. The phone signs nothing more until one has answered.

| When | So that |
| --- | --- |
| Any wait ends, and an answer may be older than that (`has_waited`) | A guardian approves no release or end, and a leaver drops no copy, on old news |
| A stance names an open request, or a guardian resigns | The wait or the notice begins only once a peer has answered after it |

A release or an end also needs an answer from each of the guardian's mailboxes, or 7 more days. One that holds no such journal has answered. And while a device's cancel
is open, its wake has caught up only with the mailboxes that the members share. [Consent](../destroy-only-on-consent.md) has since replaced the wait for each mailbox.

The first fix took any one relay's answer. The tester of space and cancels (a model) then had identities erased through a spare, a guardian's own relay and a wiped mailbox
(spare-relay-outruns-cancel, own-relay-outruns-cancel, wiped-relay-outruns-cancel), and by a `sync` that succeeded with the cancel in no mailbox (cancel-reaches-only-spare, cancel-reaches-only-laptop).

**Argument.** Guardians only approve later than before, so agreement is untouched. A cancel that a mailbox stored before the wait's end is in each answer of that mailbox
to a later question. One question after the end is enough, so a wake that begins after it pays nothing.

**Model check.** `in_each_order_of_outages_a_deletion_ends_unless_a_mailbox_got_a_cancel` plays production nodes through each order of two outages or returns and a cancel, with links that end and links that fall
silent. Without the first row it finds the bug.

**Tests.** `tests/node/unheard_cancels.rs`. Each of the rules has one that fails without it.

**Cost.** One more round trip in the wake in which a wait ends or a request is passed on. A yes that is given offline is timed from the next wake, unless another guardian has passed the request on.
While one of a journal's relays is dead, or of a guardian's own app, that guardian approves releases and deletions 7 days late.

**Given up.** Waiting for each mailbox without end: one dead relay would then stop every deletion. So a cancel is missed if a quorum can reach no mailbox that has it, from
the cancel until 7 days after the wait. [Consent](../destroy-only-on-consent.md) ended that.

**Judged right** (listening-guardians-run-wait-unheard, from the tester of waits and cancels, a model). Guardians that listen begin a recovery's wait on each other's answers while the relays are down.
The owner's device dials them too, and lists the request if it wakes during the wait. The case woke it only afterwards. Waiting for a mailbox would stop every recovery once the relays are gone.
