# Invitations with a signed role, date and quota

**Decision:** the inviting phone signs the role, the date and its quota. The acceptance repeats them under the accepting phone's signature, and a device uses it for 30 days.

## The problem

An invitation was plain text, and an acceptance said whatever its phone liked.

- A friend edited one byte and answered as a device. `found` seated him, once the draft had invited any device.
- An acceptance was good for ever. So a ward could seat a phone months after its theft, when its revocation was sent only once a day.
- A guardian with a lower quota than the journal's kept a small relay from forgetting, and saves stayed pending.

## Whose key

These were argued, and the last was built.

| Option | Verdict |
| --- | --- |
| A MAC under the inviter's own secret | 16 bytes, but the owner's other devices could not admit the acceptance, which they could before. |
| A MAC under a key from the first data key | All devices have it, but so has every removed one, for good. A device whose old keys were wrapped falsely could invite nobody. |
| A signature by the inviter's seat | `replace-key` would void every open invitation. |
| **A signature by the inviter's phone key** | 64 bytes. It survives a new key and a move, and ends with the phone's removal. The admitting device tries its own key and those of at most 8 devices. |

## Whose clock

Only the owner's devices judge the age. A guardian whose clock is a year out must still be able to accept. The age is the greater by wall clock and steady time, so setting the inviter's clock
back revives nothing. Another device has only the wall time until it admits the acceptance. A wrong clock can therefore make a fresh invitation look old, which costs a new one.

The age is checked at `admit`, and again at `found` and `propose`. An operation can also sleep in the queue, so it is refused if it is proposed over 60 days after the invitation.
An expired acceptance is named in an error once, and then forgotten. Dropping it in silence would have let `found` seat five guardians where six were admitted.

## `wards`

The first design overlooked that `wards` gives out invitations which no device of the ward ever made. Taking those unsigned would let anyone strip the terms from any invitation.
So a holder's phone signs terms for its successor, in its own role, and keeps them in its note. The successor fills in the date and its quota when it accepts.
A phone that was lost before its upgrade left no such terms, and its successor must ask for an invitation.

## A quota that is lowered later

Refusing at `accept` did not cure the test of the stalled relay, whose guardian lowers its quota after it is seated. Such a phone now says that it has no room, as one with a full disk does.
The first try said so once the reserve was at zero, and the test still failed at the sixth photo: a run that does not fit never brings it to zero. It now says so once the next run may not fit.

## Upgrade

Acceptances that an earlier release had admitted have no date, so their 30 days begin at the upgrade. At first they never expired, and a queued operation lost its date with the data folder.
A tester (a model) showed both. The vault now keeps the date beside the operation.

## Checks

`tests/agreement/invitations.rs` has 2,108 states. It fails without the signature on the role or the date, without the second check of the age, and with 30 days of revocations in place of 60.
