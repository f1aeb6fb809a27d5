# A seat that has failed is not counted on

**Decision:** one function, `Journal::has_failed`, says whether a seat is revoked, has dropped its copy, or is reported lost. Such a seat's take-over and its `Ready` stop counting. This changes R10.

## The problem

A guardian's word counted for good, whatever it said later. So leavers let go with two holders left, and changes seated dead or stolen phones. The tester of thefts (a model) showed six such cases.

## What stops counting

| Its word | Rule | Why |
| --- | --- | --- |
| Receipts | They still count. | What is settled stays settled (R5). |
| Take-over | It frees no leaver, and completes no change. | That only makes a leaver keep more. |
| `Ready` | It counts only once a guardian has accepted the change. | Below. |

A guardian that says that it lacks facts frees no leaver either. But its `Ready` counts, because it may lack only facts that it once showed, and for good. Three such guardians would block the change that replaces them.

## The options for `Ready`

| Option | Verdict |
| --- | --- |
| Guardians only stop approving | Approvals from before the news may be a quorum already, and the dead seat would still win. |
| It never counts again | A guardian that has accepted the change can never move, and the others ignore it. The model of revocations shows that stall after 6 steps. |
| **It counts as a revoked approval does** | Safety does not rest on eligibility, and an accepted change stays eligible. [revocations.md](revocations.md#the-argument-for-r6) has the argument. |

## The model check

`tests/agreement/revocations.rs` now also runs with no stolen guardian. One proposal stops being eligible, each of five guardians learns that at any time or never, and all votes count.
It has 252,016 states with the change as the higher proposal, and 299,460 with it as the lower. In both, at most one proposal is decided, the change gets an accept only
if a guardian gave one before it knew, and any three guardians decide.
