# A wait needs proof

**Decision:** a guardian adds up the time for which peers have shown a request, and releases its yes when that reaches the waiting period. This tightens R12.

## The problem

The first rule let the clock run, and began again on seeing a loss. It had [five ways to miss one](bugs/wait-counts-without-proof.md).

## Argument

The rule only delays a yes, which R12's models allow at any time. A mailbox loses nothing within one generation. After downtime it says that it is not current, and amid such a wait it begins a generation when it is current again.
So a mailbox that held the request at two looks, in one generation, and is current at the second, served it throughout. The sum is in one row with the looks, and a lost or old row proves less.

`node/home/stance_holders/model.rs` drives the count through every history of seven steps with two mailboxes. It fails if two looks count without their generations.

## Options

| Option | Verdict |
| --- | --- |
| Patch each way of missing a loss | The default would still be to count. |
| Generations and gaps as they were | Built first, and its test failed. One phone closes an only relay's downtime, and the generation changed only with the next upload. The second guardian saw neither. |
| Begin again after each break | One restart of an only relay would cost up to a whole wait. It now costs the time since the last look. |
| The mailbox says for how long it has served the request | A short restart would then cost nothing. It takes a new message, which 0.8.0 does not send, and was not built. |
| No bound | A relay that restarts each night would stop every recovery whose guardians wake daily. |
| A bound of two breaks | Two short restarts would use it up. It is two waits of lost time, to which one break adds at most one wait. |

## Cost

None for a save. A yes that is given between wakes starts its wait at the next one. If all mailboxes restart, or the guardian tries a wake with no network, the wait grows by the time between two wakes.
A guardian that loses its data folder, moves, or is upgraded amid a wait begins it again. A phone that stays open compares once an hour while it holds back a yes, and a restarted mailbox then syncs once more.

## What it does not do

- After two whole waits are lost, breaks count (`known_issue_a_wait_outlasts_three_wipes_that_each_hide_the_request_for_all_of_it`). To a guardian, a mailbox that was wiped just after each look is the same as one that was wiped just before the next.
  `a_mailbox_that_always_forgets_blocks_no_recovery` plays the very same history, and has demanded since 0.8.0 that the recovery wins. Without the bound, an only relay that restarts each night would block an honest one for good.
- A relay that is cut off does not know, though [a service that was down now does](bugs/wait-ran-while-a-service-was-down.md). If no guardian dials meanwhile, everybody holds the same as after a quiet day (`known_issue_a_wait_stands_still_while_the_only_relay_is_cut_off_unnoticed`).
  One attempt took 36 hours without a look for a break. That passed this test, and failed six others, such as `a_wait_ends_on_time_with_either_of_two_mailboxes_down`, in which the relay is just as unvisited and the wait must end.
  A relay could dial its own address, but that can work while no phone reaches it.
- A lone relay of 0.8.0 shows its downtime only until a phone has made it current. [A service's proves nothing](bugs/old-relay-hides-outage-from-wait.md).
