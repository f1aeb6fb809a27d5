# Moving a phone, and noticing a restored one

**Decision:** a move hands over the keys themselves. The old phone replaces its vault, in one write,
with a copy that is sealed to the new phone. Then it gives out its store. No journal hears of it.

[A later change](a-move-copies-first.md) split that write in two, so that a move can be cancelled. What follows is the first design.

## The problem

An app team's trial over a simulated year found two ordinary events with no good path. A guardian with
30 wards who got a new phone needed 30 guardian changes. If three of someone's five guardians did so
while that person was away, no quorum was left to agree to any. And a home that a backup brought back
without its vault looked new, so the manual's first example made a second identity.

## Options

These were argued, and only the last was built.

| Option | Verdict |
| --- | --- |
| The old seat signs a statement that names its successor | Shares are sealed to the old seat, and every rule that counts guardians would have to follow chains of keys. Two such statements for one seat need agreement again. |
| Hand over the vault alone, and fetch the data again | A guardian gives no receipt until it has fetched (R14), and pending saves and a draft's data exist nowhere else. |
| Copy first, and have the old phone stop when the new one confirms | A second trip between the phones, and saves between the two need a second copy. |
| Keep the keys on the old phone, behind a flag | Every place that signs must check the flag, and a phone that is sold still has the keys. |
| **Seal the vault to the new phone in place, and then copy the store** | The old phone has nothing to sign with. The vault travels whole, so a field that is added later moves too. |

The price is that nothing undoes a move. If the new phone is destroyed before it has the parcel, that is
the same as losing it just afterwards. An undo would need proof that the new phone never signed.

## Why at most one signs

No earlier rule changes: to every other phone, a move is a restart. R13 to R15 ask only that one vault at a time
is current for a key, and that it remembers all that the key has said.

1. The old phone commits, and then replaces its vault in one write. Before that write no parcel exists, and
   after it the old phone has no key. So the sealed vault is its newest.
2. Only the secret behind the request opens it. The new phone replaces its vault with the old one's in one
   write, which erases that secret. So one vault takes a parcel once.
3. A copy of the old vault from before step 1 is a copied vault like any other, and loses its seats (R15). One from after it has no keys.
4. A copy of the new vault from before step 2 still has the secret, and the parcel may still be around. Such a
   vault marks its request, and whatever it takes for that request arrives with its seats lost.

The store needs no argument of its own. The new phone compares it with the vault as at any opening, so a
store that was lost or put back between the two steps is one that is behind (R14).

## The model check

`tests/agreement/moves.rs` restates the four steps for three phones, one write at a time. Any phone may ask, leave, read out or take any
parcel that was ever made, and crash between two writes. A vault, a data folder or both may be copied at any step, and put back later on any
phone. In every state:

- at most one phone can sign;
- that phone remembers all that the key has said;
- unless something was put back, reading and taking alone end the move with the seat and the data.

| Requests | Statements | Copies | States | Runs |
| --- | --- | --- | --- | --- |
| 2 | 1 | 1 | 11,500 | Always |
| 3 | 2 | 1 | 42,315 | With `--ignored` |
| 2 | 1 | 2 | 749,078 | With `--ignored` |

| Put in | What fails |
| --- | --- |
| The parcel leaves before the old vault is replaced | two phones sign |
| A vault that was put back does not mark its request | two phones sign |
| The write that takes the vault drops that mark, and a later one takes the seats | two phones sign, after a crash |
| The new phone keeps its secret | it takes the parcel again, and forgets what it said |
| The sealed vault is only in memory; each request has a new secret; or the vault is taken before the rows | the move cannot end |
| A copy that the vault cannot notice | two phones sign. This is R15's limit, and no move can lift it. |

The model found nothing wrong. It leaves out pages, rot, and a new phone that takes seats of its own after it has asked.

## On the real code

One test fails each sync of each phone in turn, with and without the write landing. The `parcel` fuzz target changes pages, and seals
made-up contents to the request. After 21,000 inputs it found that a row with a key of under 5 bytes made a repair loop for ever. Such
a page is now refused, and 96,000 more inputs found nothing.

The simulator first made each move in no time, and opened copies of both phones offline. That could not show what two phones with one key do
to a relay or to each other. Spare hosts now play the old phone and the copies, online and under every fault, and the `one_signer` checker reads
their disks and frames. The first 8,000 seeds found no fault in moves, and two elsewhere:

| Seed | Fault | Fix |
| --- | --- | --- |
| 551 | A wait of 60 s ended 17 µs early. Its end was rounded up from a reading that had been rounded down. | A wait counts from the next second. |
| 2,659 | A guardian was replaced, seated again, and replaced 131 days later. It dropped the facts at once, because the 30 days from its first leaving had never been cleared. | A seat, or an acceptance of one, clears them. |

A copy that is online reports the seat as lost, and the owner then stops counting on the new phone too. That stays: neither the copy nor
the owner can know that a newer vault is alive.

## Details that reading turned up

- The vault's file keeps its previous contents in case a write is torn. So each replacement is written twice.
- Steady time adds up a machine's uptime. Where platforms do not name their boots, the new phone's
  uptime would have passed for the old one's, and shortened waits. The clock now starts from the new machine's reading.
- A row may rot after the keys have gone, when the old phone can no longer mend it. It cuts the row out, and
  lists every journal for repair in the store itself. The new phone does the repair.
- A repair changes the store between two pages. So each reading of a parcel has a number, and pages of two readings do not mix.
- Giving a phone its own request would seal its keys to a secret that the same write erases. It is refused,
  also for the request with which that phone arrived.

An interrupted copy starts again from the first page. Resuming would need proof that neither store had changed.

## A restored phone

Nothing new is stored. A phone is restored if its store has journals that its vault does not name, and the one for which
the store has data keys was its own. So this also works for a home that 0.5.0 has opened since the restore.

Only telling the app would leave programs that follow 0.5.0's manual making a second identity. So
`create_identity` is refused until the old one is recovered or abandoned. A restored draft refuses nothing, since nobody could recover it.

On a real phone the backup brings the sealed vault, and the key store stays behind. That ordinary case gave an error at first.

| A vault that the key does not open | Verdict |
| --- | --- |
| Always an error | Each app would have to parse it, and delete the right folder. |
| Always counts as empty | An app that once passes a wrong key would destroy the only keys of live seats. |
| **Counts as empty if the file is a copy** | A copy never signs anyway, and the backup still has it. The original under a wrong key stays an error. |
