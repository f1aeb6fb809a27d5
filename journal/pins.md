# A holder's seat says whose it is

**Decision:** an acceptance is followed by a pin, in which its seat names the phone's identity. `same_person` compares a new acceptance's pin with the old seat's, and looks that identity up.
The invariant is in `node/pins.rs`.

## The problem

After Ben's recovery, each of up to 30 wards had to compare a code with him. The invitation from `wards` proves nothing: `admit` takes it from a stranger too.

## Choices

| Option | Why, or why not |
| --- | --- |
| Ben's new phone calls `sign` on the code, and sends that token too | Two texts to carry, and a server could ask for a token with that nonce. |
| **Chosen:** the device signs the acceptance inside the pin | One text and one argument. An acceptance grows by about 380 characters. |
| A pin that comes later counts after 30 days | Not built, since it needs a token of its own. So holders who accepted under 0.9.0, or with no draft, still need the call. |
| **Chosen:** a draft's pin names only its journal | Friends who join together are all drafts. Only the founding key can make a genesis for that id. Whoever has an old copy of that key and all the mailboxes could show a rival one. |
| **Chosen:** one fact for the pins of a founding or a change | A fact at each `admit` would make an empty draft look as if it had saves. Other devices and a recovery get the pins with the journal. |
| Guardians say yes by themselves if only that seat changes | Rejected. A new seat is a deal. In a trial, a thief on Ann's device used such yeses to void a recovery and to destroy her history. |

A renewal brings no pin, because nobody compares its code. Otherwise the thief of a waiting guardian's phone could pin an identity of his own.

## How old the keys may be

The danger is the removed phone, while relays hide its removal. Two checks stand against it:

- The device that made the old pin must be out of the key set. A hidden removal fails that at any age, and so does a thief who only revokes the seat himself.
- If he has replaced that key first, only `as_of` helps. It may be 2 days old, where a sign-in takes 3: guardians who wake daily keep it under 2, and a refusal costs only a call.

Asking for an `as_of` after the revocation would close that too. But guardians date their words once a day, so most wards would have to wait a day.

Until Ben removes him, a thief with Ben's identity can add a phone, remove the stolen one and pass for Ben. Ann's guardians must still say yes.
Ben's real phone then finds no revoked seat, so he calls.
