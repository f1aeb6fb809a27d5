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

A chain that differs and is shorter than `earlier` went unnoticed at first, so [the state now has a short hash for each epoch](bugs/shorter-rival-chain-goes-unnoticed.md).

## A halt

A mailbox holds one chain, so after two recoveries had won, a look-up gave one winner's key as current for good. The other winner was denied, and stayed active.
A halted replica now sends the closings of that epoch to any peer that is no member. A bare flag would let one bad relay refuse every sign-in, so the look-up
verifies them. Opening the commits to all, as for a deleted identity, would show the guardians' phone keys. Closings show only seat keys and hashes.

## A removal through a spare

While both mailboxes are down, phones that follow a signed list commit through the app's own relays. A look-up then took the two mailboxes for current, since
both had answered, and accepted the removed device.

| Option | Why not, or why |
| --- | --- |
| No mailbox that was down is current | After each restart of the relays nobody signs in until a member has synced, also in apps that have no spares. |
| The look-up asks the spares too | Chosen. A server that forgets to name them would be wrong as before, so a relay's signed list tells the look-up that there may be some. |

A spare that has banned the journal has not answered, since it may have carried a commit before.

## When a look-up may say `from_current_mailbox`

At first a silent spare mattered only if the mailboxes knew that they had been down. That took one patch after another: a phone with spares did not close their downtime, and a service always counted as down.
Then a guardian whose app had no spares closed it anyway. Mailboxes that were only cut off had never opened it. And a guardian whose app listed other relays filled those, so that they passed for current though the owner never dialled them.

All of these took "this mailbox has no gap" for "each commit comes here". The rule now has two halves, and the model `look_ups.rs` fails without either.

| Half | Ends | Not chosen, and why |
| --- | --- | --- |
| Every spare must answer, whatever the mailboxes say. The phones' rule about spares is gone. | Each removal through a named spare | Assuming spares under any signed list leaves out mailboxes that were cut off, and guardians with another operator. |
| Phones say `Filled` only where a mailbox's word counts for them. | Relays outside the home. A phone also no longer trusts such a relay once a signed list makes it the home. | Trusting a mailbox that a device has used: the stolen device's own app may list it. Naming the home in the chain would take a new kind of commit for each move. |

The phones' rule about spares had hidden another wrong answer. A mailbox's news of its gaps is the same for all keys of its relay, so it told a phone under a dropped key that it was current. Such a phone now goes by the answer.

The cost is that one dead spare turns the flag off for everyone, until it is back or the server leaves it out. A guardian that has wrongly guessed a new relay to be the home now fails its wakes as `Refilling`, for 30 days or until a token names the home.

## A mailbox that a thief founds

A relay learns that it is the home only from members. So a stolen device with a changed program can pass its journal off as new on any relay. A test that replays the founder's first frames there showed it:
a server that had changed to those relays took the removed key for current.

| Option | Verdict |
| --- | --- |
| A mailbox counts only once guardians have vouched for it | It ends every form of this. But no new user could sign in until three guardians had woken, and nobody after a signed list has moved them. |
| The genesis names the home, or has a date | Earlier geneses have neither, and a wiped home is still open to the thief. |
| The server's state names the mailboxes at which it found the home, and only a signed list changes them | Chosen. No honest mailbox outside the home is current anyway, so it costs nothing. A server with an account for that identity has such a state. |

At first the state named every mailbox that the look-up had asked. A test showed the hole: a server whose list had one relay too many trusted what a thief later founded there.
So a mailbox that denies the identity or is lost is left out. A mailbox of the home that was empty just then pays for that: it never vouches by itself for that state.
Letting it in once it is level with the others would let the thief's in too. A silent one is kept, or one relay's outage would leave all who signed up during it with a single mailbox.

Two forms are left: a server that has never had that relay's answer beside the home's, because it has no state or the relay was silent, and a home that is empty after a wipe or a signed list. The relay then gets the very bytes that a true founder sends.

## What no look-up can notice

This section and the one before were wrong to give up. They took for granted that a commit may pass the mailboxes by, and judged each rule alone. [guardians-vouch.md](guardians-vouch.md) has today's rule.

A removal over direct links is the plainest case. In one history all mailboxes are cut off for an hour, and nothing happens. In another, the owner and three guardians meet in that hour and remove a device.
The mailboxes have received the same bytes in both, and the look-up can reach nobody else. Doubting a mailbox that knows it was down would not cover that, and would stop all sign-ins after a restart.
A date from the guardians' proofs would be that of a device's challenge, which the thief's device can choose.

Nor does it help to report a removal as done only once a mailbox has it. The key would be accepted for just as long, and no recovery could end while the relays are down.
A mailbox that was cut off is the same case while the other is silent. Asking for both would let one dead relay stop all sign-ins.
A mailbox could date its answer by when a quorum of guardians was last level with it. That date would be true, but hours old, and a new identity has none. So no server could refuse by it, and it was not built.

So the answer no longer says that the keys are `current`. It says `from_current_mailbox`, which is all that it knows.

## Cost

Each mailbox's commits are verified separately, which doubles the pairings of a first look-up and keeps the inquiries independent. A later look-up with nothing new verifies nothing,
and gets under 2 KB from each mailbox after 150 commits (`a_chain_of_many_frames_arrives_and_only_its_end_does_the_next_time`). No times were measured.
