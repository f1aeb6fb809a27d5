# Checks that the gate of cells changed

None has had its second reading yet.

| Check | Was | Is | Why |
| --- | --- | --- | --- |
| The audit of cells | A shown receipt had to be on two disks, or replaced there by one with a higher version. | One with a lower version counts too, if it vouches for each fact that the shown one names. | Seed 77200147 of `liars` showed version 4 of a liar's receipt, which names nothing. Before any sync, version 3 replaced it, which names a fact. An honest receipt that is replaced before a sync is on no disk either. Failing the mailbox's rounds in that case would keep the old check, but would let a liar keep a journal `Busy`. |
| `as_of` | A word's date could be as late as the clock of the relay that the guardian had dialled. | In cells, as late as those of the journal's three relays. | The dialled relay only forwards. In seed 91000017 the guardian's clock and the answering relay's were both ahead, which the promise does not cover. The check cannot see which twin has answered, so it is looser by the other two. |
| `an_empty_disk_and_one_that_may_be_old_make_nobody_sure` | Demanded that the cell stays in doubt. | `if_a_twin_restarts_sooner_…` plays that order, demands `Refilling` in every answer throughout, and then a gap. | The doubt now ends in a write-off. |
| The model's refutation that an empty disk heals | | The same, with the ways out left off. | |
| `a_ban_ends_though_its_line_went_while_its_relay_was_down` | Waited for `Done`. | Waits for `Denied`, and no longer for a minute. | An empty mailbox never says `Done`, so it could not have passed. |
