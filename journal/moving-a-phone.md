# Moving a phone, and noticing a restored one

**Decision:** a move hands over the keys themselves. The old phone replaces its vault, in one write,
with a copy that is sealed to the new phone. Then it gives out its store. No journal hears of it.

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

No model was written, since the steps are few enough to try on the real code. One test fails each sync of each phone
in turn, with and without the write landing. The simulator's kind `moves` puts back a copy of both phones from after
each call of each move, and offers each the parcel.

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
