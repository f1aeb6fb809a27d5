# A guardian that knew of its snapshot went on signing for its other wards

- **Found by:** the tester of the core (a model).
- **Showed:** a guardian's whole disk was put back, and the relays were replaced. Ann's phone refilled her mailbox, so the guardian met its forgotten receipt and gave up her seat.
  It stayed active for Bob, whose recovery then ended without an acknowledged note.
- **Cause:** a peer's proof cost only the seats of the journal that it came in, though there is one vault for all. A file copy has always cost all.
- **Fix:** a proof that takes one of the phone's own keys to make costs every seat, as a file copy does.

| What the phone meets | Who can make it | It costs |
| --- | --- | --- |
| A forgotten statement that its seat's key signed, also as a closing in a commit | This vault | Every seat |
| A forgotten fact of its own device, in a stream that no lost folder has used | This vault | Every seat |
| Either of those, from a replica of another genesis | This vault | Every seat |
| A genesis for its draft | This vault's founding key | Every seat |
| `SeatLost` or `Unready` under an unused version | The phone that a roster or proposal names for the seat, which a ward writes | That journal's |
| A seat in the roster that it does not remember | A ward, with an old acceptance | That seat |

- **Why no crash or lost folder does it:** nothing leaves before the vault has it, and a lost folder moves the device to a new stream. Only what a peer sends is spread, so a row of the phone's own store never is.
  A thief who can make such a proof has the vault, and so the keys of all its seats.
- **Argument (R15):** the rule has always spoken of the vault and all its seats. The change only silences a phone, which the model of agreement allows at any step. No new model was written.
- **Tests:** `a_forgotten_receipt_for_one_ward_costs_every_seat`, `a_forgotten_save_of_its_own_costs_a_phone_its_seats_for_others`,
  `a_forgotten_genesis_costs_a_phone_its_seats_for_others`, and the case of this name.
  `only_what_a_peer_brings_under_the_seats_own_key_costs_another_journals_seat` guards the other side.
- **Cost:** availability. Such a phone needs a new seat from every ward, and also as its owner's device, even where it had forgotten nothing. If it is the only device, its owner recovers.
  Seats that it took between the snapshot's return and the proof go too.
- **Not taken:** having the other seats wait for a peer that holds their last statement. No peer can show that a statement is the last.
- **Left:** each journal signs after its own fetch. So a snapshot can still sign for one ward before another's proof arrives, even in the same wake.
  A phone that an earlier release found stale in one journal keeps its other seats until the next proof.

**A draft is spared,** unless the proof is its own. The tester of this change (a model) found that a draft made after the disk was put back lost its seat too, and nobody can seat a draft again.
Its keys sign nothing that counts, and [a second founding](../two-geneses.md) has its own rule. The test is `it_spares_a_draft_which_nobody_could_seat_again`.
