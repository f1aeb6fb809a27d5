# A yes fits one deal

**Decision:** a yes to a guardian change or a compaction names the whole proposal. It no longer
carries over to the next prior state, which changes R9. A yes to a recovery still does (R12).

## The problem

A yes named the proposer, a nonce and the new set, so that it outlasted a rotation that came first.
The deal was left out because it must be made again on each state: it wraps every data key so far.
So whoever held the proposing device could put any deal under yeses already given. Junk in place of
the wrapped keys commits like any other, and the next recovery can read nothing from before it.

`a_yes_fits_no_other_deal_or_compaction_and_no_later_state` showed the same question for an honest
and a junk deal. It also showed what the review had missed: a yes to a compaction named neither its
bodies nor its time, so "drop 1 old value" approved "drop everything".

## Options

| Option | Why not |
| --- | --- |
| Name the group and the shares, and wrap again on each state | The wrapping is the part that loses data. |
| Name the first wrapping, and add a second for the epochs since | The thief still junks the second, and with it all that was saved in those epochs. |
| Verifiable encryption of the old keys | Sound, and would remove the trust in the dealer too. It needs pairing arithmetic of our own, beside the library's. |
| No automatic approvals after a yes | A change that waits for a dead newcomer would block the removal of a stolen device. |
| **Name the proposal** | Chosen. |

A thief has all that the honest device has, so can make any deal that it could. Short of a proof
that guardians can check, only a person can tell the two apart, by the code.

## The argument

The model check lets each guardian see any subset of approvals, and does not ask where they came
from, so fewer approvals add no behaviour and it runs unchanged. [A second model](rule-changes-checked.md) follows
yeses across epochs. The cost is progress: if another
commit wins first, people are asked again (`a_guardian_change_that_is_dealt_again_is_asked_again`).
A device runs its own operations in turn, so that takes a second device acting in the same hours. A
thief can now put off a guardian change by rotating, but could already remove its proposer.

The table of spent yeses is gone, since a proposal names its prior state and can win only once.
