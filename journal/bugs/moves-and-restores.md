# Moves and restores that rested on too little

Found by the tester of upgrades, restores and moves (a model), unless another is named. The tests are in `tests/node/moving.rs` of the core, and
`tests/formats/moves.rs` of the library.

| Case | How it showed, and why | Fix |
| --- | --- | --- |
| backup-amid-move-has-holes, backup-amid-move-hides-keys | A backup from amid `move in` had the summaries and not their rows. Put back, it gave receipts and showed no keys. Only the vault knew that it was partial. | A row marks the store from the first page to the last. A store that has it is repaired whole. A store of 0.6.0 is checked once for each journal's last rows. |
| move-rot-elsewhere-loses-draft | Damage amid a move had every journal made again. | The store notes what was cut, and the new phone repairs just that. |
| old-backup-costs-recovered-seat, late-restore-makes-move-lose-seats | Another vault's store had seen more changes, so this vault counted as stale. | A last change that does not decrypt says nothing. For 0.5.0's, the phone must be in one of the store's rosters. |
| data-backup-costs-fresh-seats (the tester of the core protocol, a model) | The same, with a folder from before this very vault was put back. | A stale vault begins an era: see [checked-backup-costs-seats.md](checked-backup-costs-seats.md). |
| restored-old-backup-allows-create | The old vault's keys did not decrypt, which passed for damage, and the repair dropped the mark of the identity. | Such keys are parked when the phone asks for a seat, and a repair keeps them until then. |
| restored-names-abandoned-identity (the tester of the library, a model) | The first journal with keys was taken for the phone's own. | A row names the own journal. |
| upgraded-home-names-abandoned-identity (the tester of upgrades, a model) | That row was written only when the own journal changed. | The first change after an upgrade writes it (`an_upgraded_store_names_its_own_journal`). |
| abandoned-before-upgrade-says-restored (the tester of upgrades, a model) | A home with no identity still wrote no such row. | Its first change now says that it has none, if its vault is in step and knows every journal. Otherwise a restored folder would lose the name of its identity (`an_upgraded_store_says_that_it_has_no_own_journal`). |
| move-forgets-relays, list-lost-in-move (L16) | The new phone dialled only its own app's relays. | The parcel names each journal's mailboxes, and carries the signed list. |
| accept-after-request-blocks-move | A guardian's seat takes 30 days to give up. | An empty phone with an open request refuses it, until `abandon`. A seat that was resigned before any fetch blocks nothing. |
| restored-phone-asks-doomed-move (the tester of the operator's tools, a model) | A phone that was put back handed out its old request, which costs the seats. | It makes a new one, and keeps the old secret for a parcel that may exist. `move in` says if seats were lost. |
| admit-bad-signature-after-upgrade | A device of 0.5.0 had no card key before its first wake. | `admit` derives it, as `invite` does. |
| upgrade-clock-skips-wait (the tester of the operator's tools, a model) | 0.5.0's waits end at wall times, and the clock was wrong at the update. | They start again. |

**Why R19 still holds.** A new request's secret is made after the copy was noticed, so no other vault has it, unless it is copied in turn. A parcel
for an earlier request still costs the seats, as in the model `tests/agreement/moves.rs`.

**A check that changed.** The hostile simulator demanded that the new phone repeat its request, whatever happened to it. It now allows another
only after that phone's vault was put back, and goes on with the first one, whose parcel must still open.

**Cost.** A wait that began under 0.5.0 takes up to twice as long. If the new phone is put back after `move out`, `move out` must be repeated with the
first request, which its refusal names. A backup from amid a move of 0.6.0 that ends inside a journal's index is noticed only when a read meets the gap.

## Left open

A backup that 0.6.0 made has no row that names its own journal, so a restore without the vault still guesses. It can name an identity that the phone had abandoned, and refuse `create`
(`early-backup-guesses-identity`, found by reading the fix above). A backup from after this release has opened and closed the home is right. No cure was tried.
