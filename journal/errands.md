# Revocations go to every address at once, and notes take turns

**Decision:** a revocation travels on a connection of its own to each address of a mailbox, and each wake takes the next 1,024 notes.

## The problem

A revocation used the phone's ordinary link to a relay. That link tries one address after another, and waits 10 s before it trusts a token's address over one that hangs up. Wakes of 8 s never delivered.
An old machine that still answered with the relay's key took the revocation, and the new one never got it.

A bound of 1,024 notes was shared out among removed devices. A thief who had a thousand devices seated and removed left an honest one a single note.

## Options

| Option | Verdict |
| --- | --- |
| Skip the 10 s while a revocation waits | A false address would become the phone's link to that mailbox, and a silent one still costs 5 s before the next is tried. |
| A second kind of link inside the node | Every handler of frames, timers and closings would have to tell the two apart. |
| **The runtime connects, sends prepared frames and hangs up** | One output and one call. Nothing that the peer says is read, so nothing can be remembered. |

A relay takes a phone's second link for a sign that the first has died. So an address at which the phone already has a link gets the revocation on that link.

The first version tried each address once in a round of 10 minutes. An existing test without relays failed, because its phones came online a few seconds later. Failed errands are now tried again after 1 s, 2 s, 4 s and so on,
and the wake does not last for that.

## Turns

The vault keeps the number of the next note, which stays 0 while one wake takes them all. A turn also ends at 256 addresses, since all are dialled at once and a phone may have only 1,024 file descriptors.
It moves on whether or not its errands arrived, or a thief's dead addresses would hold it for good.

Before, only the latest note of a seat gave its addresses, so a thief could redirect a revocation by writing a new one. Now every note counts. The cost is that a wake may wait 5 s for a relay that a ward has left.
