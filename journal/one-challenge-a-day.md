# Devices share no challenge, but their proofs share a signature

**Decision:** each device goes on challenging for itself. A guardian that finds several challenges answers them in one statement, a bundle.
No proof changes, and no rule about what a proof shows. **One challenge a day for each identity was given up,** because it makes the evidence false or older.

## The problem

Three devices and five guardians make 3 challenges and 15 proofs a day. Those are [most of the signatures](old-mailboxes.md) that a returning guardian brings.
A trial with a third of the challenges saved 27% of the CPU of guardians' phones, 14% of the bytes and 6% of the relay's CPU.
The condition was that `health` and "as of" stay as true and as fresh, with a stolen device too.

A look-up's `as_of` rests on [the guardians' daily words](as-of.md), and on no challenge. It is `health` and `complete_as_of` that are at stake.

## Why a challenge cannot be shared

A device knows that a proof is younger than some time only if the proof depends on something that this device made then. Its steady clock is its own, and a thief picks the other device's date.
So a shared challenge must hold a nonce from each device. A device then dates the proof by its last nonce that the challenger had heard of.
If it wakes after the challenger and before the guardian, that nonce is a wake older than a challenge of its own would be.

`tests/agreement/challenges.rs` searches all orders of four days:

| A proof is dated by | Result |
| --- | --- |
| The other device's date, or today if that is earlier | False: a thief dates his challenge ahead, and the proof is delivered after the guardian's loss. |
| Its arrival | False with no thief at all: it may have waited in a mailbox. |
| The device's own nonce, within the other's challenge | False: a thief samples only facts that the guardian still has. |
| That, with a sample that follows from the nonce | Older than today, with no thief at all |
| **The device's own challenge** | True and fresh, in all 26,488 states |

With daily wakes the evidence is 1 to 2 days old, and 3 days are allowed. So one more wake would use up [the day to spare](health-evidence.md). A thief could also miss his turn, or leave a nonce out, and the others would learn of that a wake later.
The nonces would be daily statements, as the challenges are. And a proof carries a seal key for its device, which would have to be shared too.

## The bundle

What can be shared is the guardian's signature. A bundle is a letter of topic 13 with the same proofs, each with its own nonce, digest, share's signature and seal key.
`Journal::proof` hands each reader the later of the bundled proof and the single one, so every check is as before. A thief's challenge gets an entry, and touches no other.

- A bundle replaces the last, so it repeats the proofs that lie only there. Without that, a device that slept lost its answer whenever the two others had theirs.
- It is made only if most of it is new. So devices that lie in a drawer cannot make each bundle large.
- A guardian never waits for more challenges, which would make proofs later.
- There is none until every device has upgraded from 0.9.0. Relays and guardians of 0.9.0 pass letters on unread.
- A bundle does not outweigh a report that its seat is lost, since a guardian of 0.9.0 could not tell. The seat's own answer to the report does that, in both releases.

## What it gains

Counts at one relay over 30 days, for three devices and five guardians, with no saves. They are the same in each run: `cargo test --workspace --test node counts_of_30_days -- --ignored --nocapture`.
"Before" is the same build with `Journal::bundle` returning nothing. Statements are challenges and proofs, without the daily words.

| Guardians' wakes a day | Challenges that a wake finds | Statements | KB in | KB out |
| --- | --- | --- | --- | --- |
| 1 | 3 | 540 to **240** | 293 to 229 | 1,522 to 1,082 |
| 4 | 3 | 522 to **232** | 389 to 329 | 1,499 to 1,070 |
| 4 | 2, and later 1 | 522 to 377 | 391 to 363 | 1,511 to 1,299 |
| 4 | 1 each time | 522 to 522 | 393 to 398 | 1,515 to 1,515 |

So a guardian that has been away for a day gains the most, and that is the one that sizes the servers. **One that is always online gains nothing.**
With four wakes and challenges at random times, a guardian would make 2.3 statements in place of 3 (arithmetic). CPU was not measured.

It costs one more slot for each guardian, and single proofs stay in theirs when a bundle has outdated them. That is the 1% in the last row.

## Testing

A tester read the rules, and found no fault. `tools/cases/upgrades/bundles-pass-old-relays.sh` has the orders that were tried on the real programs, through relays of 0.9.0 and beside two guardians of 0.9.0:
a sleeping device, wiped relays, a device whose clock is 100 days ahead, guardians' folders that are put back, and reports of lost seats. `health` and `complete_as_of` were true and fresh in each.

## Not tried

- **One signature by the share for all nonces.** A guardian still makes three. But guardians that had seen different challenges would sign different messages, and a device could no longer check five proofs in one pairing.
- **Devices that challenge early when another has.** Their challenges would gather in one wake of the guardians, as in the second row. It needs a bound, or a thief sets the pace.
