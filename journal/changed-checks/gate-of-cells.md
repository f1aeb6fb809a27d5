# Checks that the gate of cells changed

None has had its second reading yet.

| Check | Was | Is | Why |
| --- | --- | --- | --- |
| The audit of cells | A shown receipt had to be on two disks, or replaced there by one with a higher version. | One with a lower version counts too, if it vouches for each fact that the shown one names. | Seed 77200147 of `liars` showed version 4 of a liar's receipt, which names nothing. Before any sync, version 3 replaced it, which names a fact. An honest receipt that is replaced before a sync is on no disk either. Failing the mailbox's rounds in that case would keep the old check, but would let a liar keep a journal `Busy`. Such a receipt counts as lost once the disks with its replacement are. |
| `as_of` | A word's date could be as late as the clock of the relay that the guardian had dialled, if its own was ahead too. | As late as the dates that relays have given that guardian, if its own clock was ahead too. | The dialled relay may only forward (seed 91000017 of `honest`), and a bad relay can give any date (92000056 of `liars`, by a flipped bit). Both are the documented limit of two clocks that are ahead. |
| `months` | Guardians gave second yeses only if the owner lacked two established devices. | Also if a guardian has left that has failed. | R17 then asks the new guardians for a yes, and the story had nobody to give it. See [the trace](../gate-of-cells.md#months-on-a-service). |
| `an_empty_disk_and_one_that_may_be_old_make_nobody_sure` | Demanded that the cell stays in doubt. | `if_a_twin_restarts_sooner_…` plays that order, demands `Refilling` in every answer throughout, and then a gap. | The doubt now ends in a write-off. |
| The model's refutation that an empty disk heals | | The same, with the ways out left off. | |
| `a_ban_ends_though_its_line_went_while_its_relay_was_down` | Waited for `Done`. | Waits for `Denied`, and no longer for a minute. | An empty mailbox never says `Done`, so it could not have passed. |
| The audit, after a start | It looked for lost statements at the start, and whenever commits or facts were fewer. | Also at the first change after a start. | In seed 92000088 of `releases` a relay dropped its rotten disk and was refilled within one sync, so the audit went on believing that it held a receipt. |
| `bounded` | A relay could pass its limit by one statement. | In a cell, by three. | In seed 93000806 of `liars`, a liar gave each twin another closing of the largest size. Each took one, and a twin must take all that another has. |
