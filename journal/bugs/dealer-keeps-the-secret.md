# A thief who had dealt could make later keys

Found by the reviewer of the handovers (a model), by reading. It is older than they are.

**How it showed.** A stolen device with altered software proposes a guardian change, gets a quorum's yeses, and keeps the secret that it dealt. The owner recovers. The thief could still make each
new data key, since that was the group's signature on a state, and a removed device may read the commits. With the facts, from a bad relay or a holder's backup, it read all later saves.

**Cause.** The dealer knows the whole secret and every share, and nothing can show that it has erased them. A removal or recovery changed the data key, and not the group.
0.6.0 promised that no removed device reads under a later key, the founder included. For every dealer that rested on its erasing the secret.

## The fix

Once the dealer's seat has left, each guardian seals a **pepper** to the devices along with its key share. It comes from the guardian's seat key, which no device ever has.
A device has a quorum's peppers as soon as it has the key. It encrypts under a hash of the group's key and a salt. A header in each body lets any one of those peppers give that salt.

A guardian's peppers for one deal are a hash chain, in which each gives the earlier ones. So key shares, a handover and a wrap each need only the latest
(`crypto/pepper.rs`, `node/shares/peppers.rs`). No commit, vote or rule of R1 to R19 changes.

## Argument

- **The dealer reads nothing.** The peppers of an epoch are sealed only to its devices, and only once the epoch is decided. A device that left earlier has at most earlier links. Those in a handover or
  wrap open only for a later group, whose dealer had a seat then, and each deal has new chains. A device never writes under a key from before the last removal that it knows of.
- **Fewer than t guardians still read nothing,** since the group's key goes into the hash too.
- **Any quorum restores.** A writer uses the peppers of exactly t guardians. A reader makes the key from t guardians' statements, each of which has a pepper for that epoch or a later one. Two quorums share a
  guardian. So a device that has the key needs nothing more, and waits for nothing new.
- **Old keys stay.** By the same count, the peppers of a dealer meet those of every writer, and it wraps them. If it leaves them out or falsifies them, a fact does not open, and the device takes them from a quorum's handovers.
- **Earlier releases.** Their keys, wraps and bodies have no peppers and open as before. A writer with fewer than t peppers, because it has key shares of 0.6.0 for that epoch, uses none.
- **A false pepper,** or a share that was given without one and later with one, can leave a reader short. It then takes in those of all the epoch's key shares (`owner/keys/late_peppers.rs`).

**Model check.** `a_reader_needs_the_key_and_one_of_the_writers_peppers_so_any_quorum_will_do` runs the real cipher for six rosters from 3 of 5 to 7 of 9, with every set of a writer's peppers against every set of a reader's.
`every_three_guardians_restore_what_was_saved_with_peppers` recovers through each quorum on real nodes. Neither proves secrecy, which rests on BLAKE3 and HPKE.

**Tests.** `node/fuzzing/story/dealers.rs`. The expected failure compared keys, and the group's key is still the same one. So `a_thief_who_has_dealt_reads_nothing_after_a_recovery` tries the thief's key
on a real save, which it opens while the thief has its seat. The others cover a thief with a second seat, the founder, a wrap without peppers and a key of 0.6.0.

**Cost.** From the dealer's leaving to the next deal, each fact takes 2 + 16 (t − 1) bytes more, which is 34 with 3 of 5. A guardian makes up to 16,384 hashes for each page of key shares. No wake or commit is added.

**What remains.**

- A dealer that also has one guardian's vault, or an old copy of it, can read the saves that use that guardian's pepper, until a new deal
  (`known_issue_a_thief_who_has_dealt_and_has_one_guardians_vault_reads_nothing_after_a_recovery`). No use of peppers can cure that. A writer may hear only three of five guardians, and a
  recovery only one of those and the other two. What that one guardian gives must then open the save, and the thief has its vault and all that came from the deal. It takes a new deal,
  or a round in which the guardians make a key among themselves, which is a new protocol. The deals that were tried are below.
- An epoch whose key shares 0.6.0 gave has no peppers. The next commit ends it.
- In such an epoch a dealer can lack a writer's peppers, so the count above fails. A new device then [waits for the handovers](../only-guardians-know.md#handovers).
- Peppers stop changing 16,384 epochs after a deal. Guardians approve nothing by themselves after 9,000.

## Given up, on paper

- **A deal that follows each removal without yeses.** It is eligible once t guardians have checked their shares. So a thief could spoil the other two shares, and a recovery would need three particular guardians.
- **No save until the owner deals again.** Every recovery would need a second round of yeses before its first save.
- **One secret in the proposal.** A recovery's proposal follows from its request, whose author does not know the guardians' keys. And a thief that removes itself would choose it.
- **One secret from the closings.** Replicas combine different closings into the same commit, so they would get different keys.
- **`busy` until the next deal, weighed again for 0.9.0.** The founder is a dealer, so nearly every recovery, and the founder's `replace-key`, would stop all saves. A deal needs yeses, and waits up to two weeks
  if a guardian is lost. A recovery by three of five would then give a phone that cannot save, in order to shut out a thief who has also broken into a guardian's vault.

## Tried, and undone (K16)

That last cure was then built, in its mildest form: saves answer `busy` only once the dealer has left and a removal or recovery has followed the deal. Of the 80 node tests with `recover` in their names, 12 failed, and none without it.
One is `a_thief_who_removes_the_others_rotates_and_fills_the_quota_cannot_stop_a_recovery`. An owner who has lost her first phone could not save until a second round of yeses, with no thief anywhere.
So one ordinary fault would pay for a theft that takes two break-ins.
