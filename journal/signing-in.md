# Signing in as the identity

## Problem

An app could not prove an identity to its own server. The chain of commits names the devices' seat keys, but no call signed with one, and only a phone could fetch the chain.
A chain that the device hands over is not enough: a removed device would hand over the part before its removal.

## Choices

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| What signs | The seat key, on a JWS input | A threshold signature needs three guardians awake for each sign-in. Raw bytes would let a server have a protocol digest signed. A JWS input is over 32 bytes, so it is never a digest. |
| What asks the mailboxes | `Inquiry`, a small state machine on the sync `Session` | A `Node` on a disk in memory would bring the duties, dials and vault of a recovering phone, and could not start from a small state. |
| How it gets access | A request to recover, with a throwaway key and a generation that no roster has | A new message would change the wire for what `Reader::claim` allows already. The relay sees the request, so it must be one that can never win. |
| What `earlier` holds | The last epoch, and the hash of what began it | A hash for each epoch would grow with history. |
| Keys that are not current | Returned, marked, and exit code 5 | An error would take the choice from the server. Exit code 0 would let a script serve old keys unnoticed. |

## Telling a second chain from a bad relay

Asking only for the commits after `earlier` misses a chain of the same length that differs. So an inquiry also asks for the last commit that it knows.
If that differs, it cannot be verified, since the state lacks the epoch before it. Calling that an error would let one bad relay fail every sign-in.
So the inquiry asks that mailbox again from the genesis, and only two chains that both verify are an error.

A chain that differs and is shorter than `earlier` is not noticed. It changes no key, and its mailbox does not count as current.

## Cost

Each mailbox's commits are verified separately, which doubles the pairings of a first look-up and keeps the inquiries independent. A later look-up with nothing new verifies nothing,
and gets under 2 KB from each mailbox after 150 commits (`a_chain_of_many_frames_arrives_and_only_its_end_does_the_next_time`). No times were measured.
