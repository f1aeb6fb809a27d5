# The keys that a deal wraps could be too many, or false

Case: many-rotations-block-guardian-change (known bug K3), and known bug K6. Found by trying the known bugs on the real programs, and by reading.

**How it showed.** After 12,000 rotations a guardian change stayed `proposed` for good. A thief's deal that got its yeses could wrap junk, after which no new device could read the older data. `health` still said "recoverable", and no later deal mended it.

**Causes.** A deal wraps one key for each epoch since the last deal, in a proposal of at most 384 KiB. It wrapped only those, and trusted the earlier wraps.

**Fixes.** Guardians stop approving by themselves 8,000 epochs after a deal, or at 9,000 for the first operations after a recovery. A device that is asked for more says that a guardian change is needed.

A device opens the wraps as a new device would, and compares them with its own keys. If one is missing, or differs from a key of its own that opens a fact, `health` is false, and its next deal wraps all keys from the first. The format allowed that.

**Tests.** `guardians_stop_approving_by_themselves_while_the_keys_still_fit_a_deal` and `a_device_with_the_true_keys_notices_a_false_wrap_and_mends_it`.

**Cost.** `health` and a deal read one commit for each earlier deal, and all facts if a key differs.

## Handovers

That left two faults. A false wrap was fatal if every device with the true keys was lost before it dealt again. And a journal that 0.6.0 had let pass 11,800 epochs since its
last deal could not change guardians.

**Fix.** The old keys no longer depend on the dealer. Each guardian that closes the epoch of a deal signs a **handover**: its old share, encrypted so that only the new
group's signature for the wrap opens it. That is Boneh and Franklin's identity-based encryption, so it needs no key that the dealer could choose badly: the new guardians have checked their
shares against the same public key. A device that lacks a key, or holds a fact that does not open, makes the old group's keys from a quorum of handovers. Those give it the signature for the
deal before, and so on to the genesis (`node/owner/wraps/handovers.rs`).

A deal with too many keys wraps the last 11,800. Guardians of such a journal take a deal over only once they hold a quorum of its handovers, so leavers stay until then, and give theirs again if it is lost.

**Argument.** The signature that opens a handover also opens the wrap, so the same phones can read both. They learn the old group's secret besides. A handover is signed only
once the deal has won, after which that group has no further data key. It cannot sign a commit either, since that needs the closings of a quorum's seats.

**Tests.** `a_false_wrap_that_no_device_has_mended_loses_nothing`, which was the expected failure, and `deals_that_falsify_every_key_or_wrap_none_lose_nothing`. A chain of 12,000 epochs takes
minutes to make, so the suite has only `a_deal_wraps_as_many_keys_as_fit`. On the real programs, a journal that 0.6.0 had rotated 12,000 times was upgraded, recovered, given a new guardian
and recovered again, and its oldest value was read.

**Cost.** A new kind of statement, about 300 bytes for each guardian and deal, and a table of rows. Making a key again takes a few milliseconds.

**Deals of 0.6.0** had no handovers. Each guardian now looks once at every past deal, and gives the handover if it can still open its old share, as it always can that of the genesis
(`guardians_that_stayed_hand_over_for_a_deal_of_an_earlier_release`). That costs one row on each holder.

**An unsaid handover.** A guardian may see a deal win only by its own vote, and crash before its vault has that. The handover in that folder is then for a deal that may lose, and could leave if the folder's
last change is damaged too. So a folder that is older than the vault gives up all its own handovers, and gets them back from a peer or signs them again. That costs such a folder a rebuild of the journal.
The test is `an_old_folder_that_cannot_say_what_it_signed_last_gives_up_its_handover`.

**What remains.** If fewer than t of the old guardians can open their shares, a false wrap of 0.6.0 still needs a device with the true keys. No cure is possible: without such a device, nobody has those keys or t shares of them
(`known_issue_a_false_wrap_of_an_earlier_release_needs_a_quorum_of_the_old_guardians`). `health` stays false after a false wrap until the next deal, though a recovery would work.

**Review.** A model that did not write the handovers read them, and found nothing to change.

- The lock's key comes from the pairing and the ephemeral point, under a domain of its own. Both points are checked to be in their groups and not zero. The signature that opens it has
  its own namespace, and is on a state, which names the identity and the epoch. The cipher binds the journal and the guardian, the statement is signed, and each share is checked against the old group.
- Only the deal that won gets handovers. A refused set of guardians has another group key, and neither the old guardians, fewer than t new ones, nor a device that left before the deal can make that signature.
- The old group's secret gives a valid threshold signature on a rival commit for a past epoch. Replicas and `verify` refuse that without a quorum's closings, and halt on nothing less. So against a
  device, past epochs now rest on the seats' keys alone. Whoever checks a chain with other software must check the closings too.
- HPKE cannot do this job. The device that will need the shares has no key yet, and a key that the dealer publishes could be a false one. The lock is one pairing from `blstrs` and the cipher that bodies use.

**Given up.** Wrapping all keys in every deal. Each deal, and each guardian's vault during its vote, would grow with the identity's age.
