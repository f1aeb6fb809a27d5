# Three small faults around commits

Case: verify-accepts-altered-card-keys (L17). Found by testers (models), the first two by reading.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| The rotation that filled half of the chain's room waited until it was cancelled. | The device and the guardians stopped at the same size, and the proposal itself took them past it. Queued operations were not checked again. | A device stops a 64th of the room earlier, and checks each time that it proposes. | `every_rotation_near_the_end_of_the_chains_room_is_done_or_refused` |
| `object CODE` did not find a deletion that had had its yeses. | The program looked only among open questions. | It looks in the chain too. | `objecting_by_its_code_stops_a_deletion_that_has_had_its_yeses` |
| `verify` took a chain with altered `card_keys`, and showed ids for names. | A card that did not open was shown by its key. | A key that opens no card fails the chain. | `a_chain_with_a_key_that_opens_no_card_does_not_verify` |

**Cost.** Exported chains are at version 3. 0.6.0 exported a key even for a card that it does not open, so version 2 is checked as before. Lowering the version or removing the keys
can hide names, but cannot show a false one.

**Left.** A thief's large proposals can still take the guardians past their bound while an honest one is out. It then waits until it is cancelled, since it may yet win.
The test is `known_issue_a_thiefs_large_proposal_keeps_a_rotation_waiting`. No cure was built. Guardians could leave an epoch's proposals out of the count, but a full replica would still have to store
the honest one. And a thief who only rotates uses up the same room, after which the operation is refused. Either way, a recovery or a guardian change goes on.
