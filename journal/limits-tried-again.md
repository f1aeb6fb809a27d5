# The weak limits of trust, and the leads about agreement, tried again

A reading of the manual had marked some limits of trust as weakly argued, and a tester had left leads. Each was attacked once more.

## Limits

| Limit | Verdict |
| --- | --- |
| A device under removal gets later saves | [Fixed](a-removal-lasts.md), unless the thief's own removal or addition wins. |
| A busy relay keeps a wiped device from saving | [Fixed](bugs/busy-relay-keeps-wiped-device-from-saving.md). The argument was wrong. |
| A guardian from a snapshot votes twice | [Fixed](bugs/snapshot-takes-forgotten-vote-for-its-own.md) wherever a peer in reach has the first vote. The rest is below. |
| A thief's late write settles | No rule can stop it, [as before](closings-after-a-removal.md#what-remains). The gaps in `review` are [closed](bugs/review-misses-a-thiefs-writes.md). A device of 0.9.0 runs its own code, and guardians cannot tell its edit from a later release's. |
| The others | No rule can, as follows. |

**A snapshot that no peer contradicts.** Bob, Cy and Di commit a recovery. The mailboxes that heard it are wiped or cut off, Bob and Cy sleep, and Di is put back.
In another history nothing was committed, and Bob and Cy are lost with the same mailboxes. Di, Ed and Flo hold the same in both, and in the second they must recover the owner.
A wait for the missing mailbox only moves the line, and would cost that time in every agreement while a relay is down. With 4 of 6, one snapshot is not enough.

**Too many vaults are taken for copies.** The identity ends when the sound guardians are fewer than a quorum. With 3 of 5, the stale and the lost ones are then a quorum themselves.
They may have acknowledged a save or committed a recovery of which only a sleeping device knows. That looks the same as restores after which nothing had been signed, even if all five meet.
So to let them sign again, even all together, can lose a save or make two commits. A device goes on with `succeed`, which promises nothing about the old identity. With no device left, nothing does.

**A thief who dealt and has one guardian's vault.** The only cure in today's formats is a new deal.

| Option | Why not |
| --- | --- |
| Guardians approve a deal to the same guardians by themselves, once the dealer is removed | A thief can remove the dealer by himself. He would then deal without any yes, know every share, and void each request to recover. |
| The remover proposes that deal unasked, and people say yes | A yes is safe only after the owner has read out its code. `needs_deal` already sends her there. |
| A fact needs two peppers | A device may have only a quorum's peppers, and any other quorum may share just one guardian with that. With all five it could ask for three. That is a new format of facts, which earlier devices could not read, and saves stay open to him while two guardians sleep. |

**A plain `sync` misses a save that passed a cut-off mailbox.** The tablet reaches only the mailbox that was cut off. It sees what it would see if nobody had saved and the other relay had died.
To fail then would fail every wake while one of two relays is down. So it takes two faults, and a second mailbox in reach, a cell's quorum or `sync --complete` each rules it out.

**`as_of` under two clocks that are ahead.** [The argument](as-of.md#two-clocks-that-are-ahead) stands. Two more rules were weighed:

| Option | Why not |
| --- | --- |
| A mailbox drops a word that is dated beyond its clock | It must look while that is so. One that is off meanwhile, or lies, never does. In a cell, a twin with a slow clock would drop what the others give back. |
| Date a word by the later of the last one plus steady time, and any other guardian's word | Each reboot loses time, so dates would lag for good once all guardians have lost the same days. |

**A nonce from the asking server** is the one sound date, and still no cure. A word that signs it is no older than the nonce, whatever any clock says. But a quorum signs it only at its next wakes, hours later.

- A server that meets an identity for the first time has sent nothing. In both histories of the argument it sees the same words, and none has its nonce. To trust only nonces is to refuse each first sign-in until a quorum has woken.
- The same holds for a user who comes back after more than the age that the server accepts, unless the server leaves a nonce with each of its users' mailboxes every day.
- To use a nonce where there is one, and the date otherwise, helps only a server that asked while the clocks were wrong. The thief chooses another.

**Deleted data in a service's backups and old objects.** A backup has to restore a service that has lost everything, so nothing that the service later forgets can spoil it.
Its bytes are encrypted, and a deletion erases the guardians' shares. A service that is made anew on an old bucket sees what a trial beside the living original sees, and there a delete would lose data. Only the operator knows, and says so with `--mark-bucket`.

## Leads

| Lead | Verdict |
| --- | --- |
| A late closing omits the logs below a base that it then drops | Cured already: `heads_to_close` looks for bases after it has ruled facts out. |
| `review` skips a replaced key, and a successor's copy | Real, and [fixed](bugs/review-misses-a-thiefs-writes.md). |
| A device that is behind withholds nothing for its queued removal | Real, and [fixed](bugs/stolen-device-reads-past-its-removal.md). |
| A `recover` that is refused at once costs an invited phone its seat | Cured already, by reading: `check_may_win` now comes before the first write. |
| A guardian whose data folder is put back forgets the breaks in a wait, and a stolen device attests one | Both real, and [fixed](bugs/wait-counts-what-the-owner-could-not-see.md). |
| A cell with two full or hung disks counts toward a wait | Not with full ones: a test of that passed unchanged, until later work on cells made it [meet another bug](bugs/cell-with-two-full-disks-never-rests.md). A hung twin counts as out of reach, which ends the third's spell. That was only read. |
| An overdue compaction costs a guardian change a second week | Real, and [fixed](bugs/compaction-restarts-a-deals-week.md). |
| Relays and guardians with different fills block a recovery | Not tried here. It belongs to [the tails](tails.md). |

Looking for the busy relay's mistake elsewhere found two more: it held revocations back, and could [block a recovery](bugs/busy-relay-blocks-a-recovery.md).

## Keys and trust that are chosen

These are no faults of the code, and each cure is a feature or a new format. None was built.

| Limit | Why it stays |
| --- | --- |
| Every relay of a service has its key, and a phone has no second mailbox there. | A phone sees one relay, so that it needs no layout. A key for each site needs a new contact format. A bad relay can only delay or withhold, as a separate one can. |
| Metrics have no password, PROXY headers are believed, and the fleet's machines trust each other. | Each is off unless the operator turns it on, for a port that the manual says to keep private. |
| `replace-key` keeps the key with which a phone connects, and a move changes no key. | Rosters and mailboxes know a phone by that key, so a new one is a new phone. Removing the device and adding it afresh does just that. |
| The key for display names never changes. | Every invitation and recovery link that is out carries it, and signed rosters keep their cards under it. A new one needs a key for each epoch in those tokens, and would hide only names that come later. |
