# Three small faults around commits

Case: verify-accepts-altered-card-keys (L17). Found by testers (models), the first two by reading.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| The rotation that filled half of the chain's room waited until it was cancelled. | The device and the guardians stopped at the same size, and the proposal itself took them past it. Queued operations were not checked again. | A device stops a 64th of the room earlier, and checks each time that it proposes. | `every_rotation_near_the_end_of_the_chains_room_is_done_or_refused` |
| `object CODE` did not find a deletion that had had its yeses. | The program looked only among open questions. | It looks in the chain too. | `objecting_by_its_code_stops_a_deletion_that_has_had_its_yeses` |
| `verify` took a chain with altered `card_keys`, and showed ids for names. | A card that did not open was shown by its key. | A key that opens no card fails the chain. | `a_chain_with_a_key_that_opens_no_card_does_not_verify` |

**Cost.** Exported chains are at version 3. 0.6.0 exported a key even for a card that it does not open, so version 2 is checked as before. Lowering the version or removing the keys
can hide names, but cannot show a false one.

**A thief's large proposals** could still take the guardians past their bound while an honest one was out, so that it waited until it was cancelled. A device that held them refused even the thief's removal.
Those proposals go with the epoch's commit. So for a proposal of up to 1 KiB that needs no yes, devices, guardians and mailboxes now leave them out of the count, both to store it and to approve it. This changes R16.

- **Argument.** What stays after a commit is bounded as before, since a small proposal is approved only while the rest of the chain is under the step, and a large one still counts everything. Meanwhile the
  last quarter, which is a recovery's, may hold up to 32 small proposals and their votes.
- **Check.** `a_thiefs_large_proposal_keeps_no_rotation_or_removal_waiting` tries a proposal on each side of both steps, before and after a rotation or removal, on real nodes. It was the expected failure, and now requires that the operation is done.
