# Sealing each deal to keys that older copies lack

**Decision:** a guardian puts a new seal key in each answer to a challenge, and a device seals its
next deal to those keys. Devices challenge daily, so a deal shuts out every copy of a vault that is
more than a day or two old.

## The problem

A guardian that stayed kept its seat's key, and each share was sealed to that. One old copy of its
vault opened its share of every later deal. So leaks added up over the years, and fresh shares cured
none. This was found by reading.

A copy holds all that the guardian knew. So only a key that the guardian made afterwards helps, and
the dealer must hear of that key before it seals. The question is when that message travels.

## Options

These were argued, and only the last was built.

| Option | Verdict |
| --- | --- |
| A new seat for each guardian in each change | Five acceptances passed by hand, and one guardian on holiday blocks the change. |
| Ask for keys first, and deal when they have come | Shuts out even the newest copy. But guardians see the question a whole round later, and those who sleep get their old key anyway. |
| Ask the question at once, and seal the shares when the keys have come | The dealer must keep the group's secret for days. A thief who takes it then can read all that is written later, even after a recovery. |
| A new key with each commit | It needs no bookkeeping. But an identity may go years without a commit, and its first fresh deal would then cure nothing. |
| A new key each day, by the clock | A device that slept cannot know which keys a guardian still has. |
| **A new key in each proof** | No new statement and no new wait. The owner can ask for new keys at any time, by a challenge. |

## Which keys a guardian keeps

A device uses a key only if it answers one of its own last 3 challenges, and a guardian keeps its last
4 for each device. No clock is involved, so a device that slept for a year still finds its key there.
The fourth covers a challenge that reaches the guardian ahead of the proposal. A key also stays while
an open proposal, the current deal or a closing that is still owed needs it.

A guardian that has missed three challenges gets its share under its seat's key, as before. Waiting
for it would let one sleeping phone block a change. If t guardians have answered, old copies open at
most n − t shares, which is no quorum.

## Costs

Measured on memory disks, with two devices. A proof grows by 32 bytes. A key takes 40 bytes of the
vault, so a journal's share of it grew from about 630 to 950 bytes. A wake that answers a challenge
writes the vault twice, because a secret must be there before the store names it.

## What it does not cure

The seat's signing key stays, so a thief who has a copy and altered software can still sign as that
guardian. The real phone then sees a statement that it does not remember, and gives up the seat. For a
leak that is known, a new seat is the whole cure.
