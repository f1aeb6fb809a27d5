# Model checks of R6's last approvals, the leavers' word and R12's wait

These three rules had changed with an argument, but no model of their own. None of the checks found a fault.

| Rule | Model | What holds | Each of these fails it |
| --- | --- | --- | --- |
| [A guardian keeps approvals for the most approved proposal](bugs/split-approvals-block-removal.md) | `tests/agreement/approvals.rs`: three guardians, four proposals, 3,520,901 states. CI runs three proposals. | After any order of proposals and votes, one becomes eligible. It takes at most t − 1 kept approvals, and 8 are kept. | No kept approval, as in 0.8.0. One too few. A tie that each guardian breaks for itself. |
| [A newcomer needs its leavers' word](bugs/newcomer-reviews-before-it-hears.md) | `tests/agreement/consents/leavers.rs`: three pairs of changes, 22,312 to 35,458 states each | Nobody approves unasked in the place of a guardian that declined. Noes that stopped an end still do. | A word from before the change. No leaver's word. No former quorum's. The words for a later change. |
| [A wait needs proof](a-wait-needs-proof.md) | `stance_holders/model.rs`, now also with a member or a spare as the second peer | No hidden second counts until two waits are lost. A mailbox that shows the request for one whole wait ends it. | Looks without generations |

## What they leave out

- The first restates its rule, and has no revocation or lost data folder. Either lowers the counts that a guardian sees, so it may spend more of its 8.
- The second runs the production `Answers`, but restates who counts as having cleared a wait. `changes.rs` has the thresholds that fall.
- The third begins once the wait has. `tests/node/consent/waiting_period.rs` covers when that is.
