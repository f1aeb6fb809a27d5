# A last place for a removal

**Decision:** a device whose four proposals in an epoch include no rotation and no removal may make a fifth that is one.

## The problem

A device may make four proposals in an epoch. That was enough while guardians approved, sooner or later, one of any four. [Bars](bars.md) ended that: they never approve a 0.9.0 device's addition of a barred phone.
After four tries that device could propose nothing, not even the removal of a stolen phone, and an upgrade did not help.

## The rule (R16)

Guardians hold back no rotation and no removal, so either ends the epoch. A removal or rotation takes the last place itself. Any other operation proposes a rotation there, and is made in the next epoch.
`Poll::has_place_for` decides this for the device, for holders, and for whether saves wait behind a removal. Holders take the five in any order.

A thief gains one proposal of a few hundred bytes for each seat, so an epoch has at most 184. In `journal/tests/models/proposals.rs` he offers four deals of any sizes and that rotation, in any order with his removal.
The removal is always stored and may be approved. With four places the model fails, and so does `a_device_that_has_spent_its_proposals_on_a_barred_phone_can_still_propose`.

## Options

| Option | Why not |
| --- | --- |
| Guardians approve the fourth addition | That seats a stolen phone whose addition was queued. |
| Five places for anything | The same four tries become five. |
| A fifth for removals only | The device could still not change guardians or its key. |
| A fifth also after a rotation | The epoch is about to end then anyway, and holders of 0.9.0 would refuse a proposal that was not needed. |

## What is left

Relays and guardians of 0.9.0 refuse the fifth until a vote names it. So it needs one upgraded guardian, and an upgraded relay or a direct link to reach that one.
