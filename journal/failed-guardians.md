# Telling the owner that a guardian has failed

**Decision:** a phone whose vault is stale asks every relay and peer which seats name its key, and
disowns those that it cannot sign for. A guardian that cannot catch up names what it needs. Any
other failure shows as silence, 7 days after the first challenge that goes unanswered.

## The problem

The promises allow two failed guardians, so they last only if the owner replaces each one. The
[outside check](promise-check.md) found three ways in which `status` showed a failed one as well, or
a change waited for one for ever. One owner had three failed guardians, knew of two, and was lost.

| Failure | Why nobody spoke |
| --- | --- |
| The home is put back from a time when it had no seat | The vault names no journal, so the phone dials nobody. |
| The guardian lacks facts that exist nowhere | R14 keeps it silent until it has them. |
| A newcomer's vault goes back after it accepted | It may not know of the journal, and has no seat yet to report as lost. |

## Finding a forgotten seat

These were argued. Only the last was built.

| Option | Why not |
| --- | --- |
| Ask once about the journals that the phone has left | Misses a copy from before the first seat, which was one of the four cases seen. |
| A mailbox tells each phone that connects | A lookup on every wake of every phone. And a phone connects only to the mailboxes of journals that it knows, which here may be none. |
| Keep each phone's list of seats on two relays chosen by its key | Relays would have to write to each other, and to repair those lists after a wipe. |
| The owner dials a guardian that falls behind | Phones are never online together. |
| Silence alone | Up to 14 days late, and it cannot tell a failure from a holiday. |
| **The stale phone asks everyone** | Only that phone pays. A relay keeps one row of 70 bytes for each seat. |

Asking costs 78 bytes of frames for each relay, so 7.8 KB with 100, over the two gateways that the
phone has anyway. A wake of a minute asks nine times. No other phone sends a byte more.

Asking once is not enough. The relay may have just been wiped, or the owner may use an acceptance a
week after it was given. So the phone asks on 30 days. The count is in the vault, and is of days with
an answer: a deadline would pass while the phone lay in a drawer, or when its clock was first set.

The first design gave each journal that was found a record, so that the guardian's own `status`
would list it. But a genesis needs no consent from its guardians. A stranger could then name one
phone's key in 256 identities, and use up its places and its disk. So the phone stores nothing. It
need not trust the answer either, since a key that is not in its vault will never sign.

## A guardian that cannot catch up

It cannot know that a fact exists nowhere: the owner's other device may be asleep. A time limit
would be a guess. So once a peer has sent all that it has, the guardian publishes the heads that it
needs. A device that holds them shows `catching_up`, and its next sync supplies them. One that does
not shows `data_lost`. The guardian takes the statement back when it has caught up.

One that lacks a commit, and not only facts, may not know its own seat. It shows as silent.

## Ending a change that waits in vain

Refusing the change as soon as the newcomer disowns its seat would be wrong. The newcomer may have
confirmed before its vault went back, and that statement may be on its way. The change could then
win after its owner was told that it never would. So the device proposes a rotation on the same
prior state, and reports whichever wins. That also takes the dead question off the guardians'
phones. It costs one commit, and needs nobody's yes. The rotation is an ordinary rival, and the
report is [model-checked](rule-changes-checked.md).

## An acceptance that another device overtook

A newcomer's acceptance outlives a refused change, so that the owner can try again. If another device then seated that
phone under another key, this device's next change gave it a new seat unasked, and waited for it.

| Option | Why not |
| --- | --- |
| Forget newcomers' acceptances at every refusal | A cancel for one absent newcomer would have all the others admitted again. It misses an acceptance that no change has named. |
| Forget one whenever its phone is seated | A newcomer that lost its key amid this device's own change, and accepted again, would lose the acceptance that it needs. |
| **Forget it when another device's change seats its phone** | An acceptance has no date. So a device that admits a newer one before it hears of that change forgets it too, and must admit it again. |

## Silence

Devices already challenged their guardians weekly, but only `health` showed the answers. The first
idea was to call a guardian silent 14 days after its last proof. That blames every guardian of a
device that wakes once in three weeks, and never a new one that has no proof yet. So the clock
starts at the first challenge that goes unanswered. A proof older than 30 days counts for nothing.

Silence does not set `needs_seat`, because a new seat mends nothing for someone who is away.

## What went wrong

- A device that stayed online with nothing to do never challenged anyone: only news or a new link
  made it look at the date. It now sets a timer.
- The simulator's new check failed 25 of 3,000 seeds at first. Its copies were of phones that had
  never run, so they came back with new keys, and those are lost phones. With a key in the copy none failed.
- The relay's list was at first left out of its count of bytes.

## Evidence

The outside check's seeds 26, 27 and 30, which had failed, ran once each on `a50fff5` and again on
`22c7a98`. All six passed, with 76,942 calls and 31 homes put back. A seed fixes the draws and not the
timing, so that alone proves little. The tests in `tests/node/seats.rs` make each failure on purpose,
and with the search taken out the hostile simulator fails at seed 45.
