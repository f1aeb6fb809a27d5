# Keys

The corner cases and tests of [keys.md](../../docs/protocol/keys.md), which has the main rules.

## Deals and data keys

Each epoch's **data key** is derived from the guardians' threshold signature on that epoch's state. That is not the commit's signature, and it is never published.
Once a guardian knows which proposal won, it seals its part of that signature, its **key share**, to each device of the new epoch.
A new device also gets the key shares of every epoch since the last deal.

A device writes under the newest data key that it has. It answers `busy` while that key is from before the last removal that it knows of.

**Test.** `every_three_guardians_restore_everything_and_no_two_restore_anything`.

## Wraps and handovers

**Rule.** A deal carries a **wrap**: the older data keys, encrypted under the new guardians' threshold signature on the prior state. A new device gets the key shares of that signature too.
Guardians cannot check a wrap. So each device checks it, and mends a false one in its next deal.

In case no such device is left, each old guardian that closes the epoch of a deal also signs a **handover**. That is its old share, encrypted under the same signature.
A quorum of handovers gives all the older keys. A guardian change is done only once the new guardians hold such a quorum, besides the facts (R10).

If a settled fact from before the last deal does not open, a device waits for the handovers. Meanwhile it finishes no recovery, shows no new index and makes no conditional save.
It goes on once it has tried a quorum of them for every deal, or holds all those that [a quorum's proofs name](completeness.md#recoveries-and-handovers).

**Example.** A thief talks Ann's guardians into a change, and wraps random bytes. Ann recovers, opens three handovers, and reads all her old notes.

**Tests.** `a_false_wrap_that_no_device_has_mended_loses_nothing` and `a_device_with_the_true_keys_notices_a_false_wrap_and_mends_it`.

## Peppers

**Rule.** Once the dealer's seat has left, each key share comes with a **pepper**. That is a secret which the guardian makes itself, so the dealer never had it. It is new in each epoch, and a device can work out the earlier ones from it.
A device then encrypts each fact so that it opens only with the data key and any one of a quorum's peppers. Any other quorum has one of those peppers, and the dealer has none.
Wraps and handovers carry the peppers too.

**Example.** Ann's first phone dealt her key and was then stolen. She recovers, and writes with the peppers of Bob, Cy and Di. The thief can compute the data key, but has no pepper.
A later recovery through Di, Ed and Flo brings Di's.

**Tests.** `a_reader_needs_the_key_and_one_of_the_writers_peppers_so_any_quorum_will_do` and `every_three_guardians_restore_what_was_saved_with_peppers`.

## Challenges

**Invariant.** The owner is told that she can be recovered only if a quorum has lately shown that it holds its shares and her data.

**Rule.** A device **challenges** its guardians daily and whenever the owner asks. It also does so at once after a new seat, a deal or a reboot. Each guardian answers with a **proof**:

- A signature by its share.
- A keyed hash of 8 settled facts. Those are the newest of up to 4 logs, and the rest are drawn at random.
- [The heads of what it holds](../../docs/protocol/completeness.md).

A guardian that has fetched what it can and still lacks one of the 8 facts answers without the hash, and adds it later. Such an answer counts for completeness, but not toward `recoverable`.
A guardian that gives no answer for 7 days is shown as silent.

**Example.** Bob is on a metered link, and lacks a photo that today's challenge names. Ann sees that he has answered, but does not count on him until he has been on Wi-Fi.

**Tests.** `guardians_that_lack_a_photo_on_a_metered_link_are_neither_silent_nor_proved`, and the simulator's `health` checker.

## A deal waits for every guardian

**Rule.**

1. With each proof, a guardian sends a new public key, its **seal key**. The next deal encrypts that guardian's share to it, so an older copy of the vault cannot open the share. A guardian that cannot give a proof, as when it lacks a photo, gives the key alone.
   A device uses a key only if it answers one of its own last 3 challenges, since the guardian may have dropped any other. While a deal is open, the device asks the guardians to keep up to 16 more seal keys, and may use those too.
2. The device proposes the deal once it has such a key from every guardian who stays. If one has given none for 7 days, the device **passes it over**: it stops waiting, and seals that share to the key of the seat.
   It never passes over a whole quorum. A newcomer's seat is new, so its key is fresh enough.
3. A guardian approves the deal once every guardian who stays has said that its new share opens. It passes over a silent one when it has held the proposal for 7 days, and has fetched again.
   A yes that is given earlier waits until then. A deal that a guardian has accepted may have won, so it waits for nobody.

Neither step waits for a seat that is revoked, or whose phone has said that it is lost. A copy of a vault may say that while its original is well. If the original then answers a challenge, both steps wait for it again.

**Example.** Ann deals on Monday while Bob is away. If he wakes on Thursday, the deal goes on then, and last year's backup of his vault is useless. If he stays away, it goes on
without him after one week, or after two if his last key was too old.

**Tests.** The model `tests/agreement/deals.rs`, and `tests/node/agreement/deals.rs`.

## A guardian's stolen phone

**Rule.** Say that Bob's phone guards Cy.

1. On taking that seat, the phone signs its own **revocation** in advance, and saves it in Bob's journal. It saves it again when Cy's mailboxes change.
2. Later Bob removes the phone, or recovers on another.
3. His devices then hand the revocation to Cy's mailboxes, in each wake from then on. The removed phone does so too, if it hears of its removal.
4. Each of Cy's members keeps the revocation in its vault.

The phone may only have accepted the seat. Replicas keep its revocation as soon as a proposed guardian change names the seat, and that change is then refused.
If a guardian has accepted the change already, it wins, and the seat is revoked from the start. A mailbox that has yet to hear of the seat gets the revocation in Bob's next wake.

| The revoked seat's | What happens |
| --- | --- |
| Access | It may read only the commits, the stances and the revocations. So it learns of no new fact, and can give no receipt for one. |
| Earlier receipts | They still count, because what is settled stays settled. |
| Votes and closings | They are ignored. |
| Share | A later deal gives it none. |
| Approvals | They count only for a proposal that another guardian has accepted already, since that one may have won. |

**Example.** The stolen phone and two fooled guardians approve a thief's recovery. If no guardian has accepted it when they hear of the
revocation, it needs a third yes. If one has, the others follow.

**Tests.** The model `tests/agreement/revocations.rs`, and `tests/node/revocations.rs`.

The ward's relays may have been replaced since the theft. So a device also works out the ward's mailboxes from the lists that its own mailboxes hand over, even if it has no operator's key to check them.

A device sends a revocation to all the addresses that it has for each mailbox, at once. Such a connection carries nothing else, and the device remembers nothing about who answered.
So an old or false address can neither delay the revocation nor take the mailbox's place. A thief may have saved thousands of revocations, so a wake takes 1,024 at most, and the next goes on from there.
