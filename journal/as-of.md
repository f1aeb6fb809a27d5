# A look-up says "as of", and nothing waits for the home

**Decision:** a guardian signs a dated word each day: "I have not closed this epoch". A look-up returns the time since which a quorum has said so.
It replaces [vouching and warnings](guardians-vouch.md). [The rule](../docs/signing-in.md#as-of-when-keys-hold) is in `word.rs`.

## The problem

0.9.0 said "current", which a mailbox cannot know. To make that true, guardians warned the home before they dropped a key, and waited 7 days if they could not.
The wait protected nobody: the thief kept his seat meanwhile, so he still signed in, and also read and wrote. About one hostile seed in 15 was stuck on it, and CI tolerated those.
A relay that lied, or was resumed with its memory, still dropped the warning and called the removed key current.

## The argument

A commit needs a quorum's closings, and any two quorums share a guardian. If a quorum had not closed the last epoch at time T, no later commit existed before T.
A word is about the past, so nothing can make it false later. It needs no term, no expiry and no home, and the look-up takes each guardian's latest from all mailboxes together.
Guardians close epochs in order, so a word about an earlier epoch counts for a later one, and a commit does not empty `as_of`.

R8 loses its wait and is again as in 0.8.0. A late accept was only a late message to Paxos, so its model is unchanged.

## The model

`word/model.rs` has five guardians and a mailbox that never gets the commit. Either clock may be ahead.

| Rule | Result |
| --- | --- |
| Warn or wait, as in 0.9.0 | Calls a removed key current after a resume, and a removal waits |
| "Current" without the wait | Calls a removed key current |
| `as_of`, dated by the guardian's clock | Overstates if that clock is ahead |
| `as_of`, dated by the earlier clock | Holds |

## Where a word is kept

| Option | Why, or why not |
| --- | --- |
| **Chosen:** goods of their own, in one row of the mailbox and outside the phones' digest | A guardian writes nothing for it. The mailbox writes one row, as in 0.9.0, and waits for no sync. |
| A letter in an envelope | 0.9.0 would keep it too, and no code would be new. But all seven members would fetch and store five more statements a day, and each needs a write to its author's vault. Not built. |
| A letter that new relays leave out of the digest | Anyone who gave one to a relay of 0.9.0 would make digests differ for good. |

A word takes 106 bytes on the wire, against 15 for the old one. That is about 1 KB a day for a person with two mailboxes. Each guardian saves a daily write to its store and its vault.

## Wrong guesses

- **Order words by date.** One date from two wrong clocks would then keep all later words out. So the mailbox names the version that it holds, and the next word has a higher one.
- **Ask until the word is fresh.** A guardian whose clock is slow would sign at every wake. It now signs only if its date differs from the held one by a day.
- **Treat a word that is ahead of its commit like any goods.** The mailbox then asked for a new question, and with that for the word, without end if it could not take the commit. A test of handovers hung. Such a word is now dropped.
- **The terms can go.** `Filled` still needs one, since a link can outlast a restore. It is all that is left of them.

## What it costs

- If a guardian's clock and the relay's are both ahead, `as_of` can be too late by the smaller error. A look-up leaves out words that are dated beyond its own clock.
- A server that accepts an age of 3 days can admit a removed device for that long, if the removal is hidden from every relay that it asks. 0.9.0 allowed 6 days with a bad relay, and held honest removals up for 7.
- Guardians no longer warn a relay of 0.9.0. Its old words go on convincing a server of 0.9.0 for up to 6 days, so relays must be upgraded before phones.

## Two clocks that are ahead

A word whose guardian and relay were both ahead counts once the look-up's clock has reached its date. With two guardians who never heard of a removal, it makes a quorum after that removal.
No rule that takes a word from one wake can end this. Take a phone that was switched off for ten days and meets a sound relay, and one that restarts at once with a clock ten days ahead and meets a relay that agrees.
Both see the same, and the first must give its word. In the second case the look-up, ten days later, sees what it sees in the first.

| Option, none of them built | Why not |
| --- | --- |
| Date a word no later than the last one plus steady time | Steady time stands still while a phone is off, so its dates would lag for good. |
| Date it no later than another guardian's latest word | It takes one more wrong clock, and no more. `as_of` would lag by a further round of wakes, past the servers' 3 days. |
| Sign a nonce of the server, or a public beacon | That is sound, since the value did not exist earlier. But guardians would have to reach every server, or all would depend on one outside service. |

`known_issue_as_of_stays_before_a_removal_though_a_guardians_clock_and_a_relays_were_ahead` shows it.
