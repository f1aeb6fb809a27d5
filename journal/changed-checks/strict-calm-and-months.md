# The calm and `months` demand what they did in 0.8.0

The [third readings](third-readings-for-0.9.0.md) found two exemptions. Both are gone, and what they hid is listed as known issues.

| Check | Change | What it now finds |
| --- | --- | --- |
| The calm, with all relays down | No guardian meets a relay any more. A seed fails if something has not ended in the 24 rounds of 0.8.0. | [The wait for the home](../guardians-vouch.md#no-rule-ends-the-wait) |
| `months` | Guardians say yes only if the owner has to ask, as in 0.8.0. | [Newcomers that ask](../bugs/lost-leaver-makes-newcomers-ask.md) |

## Seeds that are expected to fail

Nearly every seed whose relays stay down shows the wait, since each calm ends in a recovery. If the trial stopped there, nothing would check a recovery from phone to phone.
So if no relay is up, and a guardian has an open warning and holds a proposal that needs one, the failure is noted and seven days pass, with the relays still down. Each guardian gets that once in a trial.
The trial then goes on under all its checkers. It fails in any case, and `fleet hostile` exits with 1: with a later failure if there is one, and otherwise with `STUCK_WITHOUT_HOME`.

`tests/hostile.rs` runs the same seeds as before, and expects that one failure of them. It goes by the message, since any change of the protocol changes which seeds draw such a calm.
`known_issue_a_calm_ends_in_time_though_all_relays_stay_down` demands that they pass.

**What could be taken for it:** another stall in the same rounds, beside such a proposal and with all relays down, which a week also ends.

The failure of `months` has no such mark. No seed that CI runs shows it.

## Other checks that those readings called looser

| Check | Now |
| --- | --- |
| The promise check's exit codes | A save may give 8 only after a fault or kill of its own phone. |
| Its invitations | It invites again only across the upgrade from 0.8.0 or earlier. |
| `known_issue_a_value_in_doubt_goes_once…` | It demands the history again. |
| `known_issue_a_thiefs_delete_is_not_firm…` | It expects a message of its own, so a failed set-up does not satisfy it. |
| The deleted tests of sleepers | `nor_does_a_large_one_or_a_wipe_or_a_recovery_afterwards` tries three of their histories again. |

## The checks on real programs

| Check | Change | Why it is as strict |
| --- | --- | --- |
| The record check's calm with no relay | After a stall, a week passes with the relays down, and the run goes on. | The run fails at the same moment as before. Seeds 71011 and 71014 stall so, and the week ends both, so that is the wait for the home. |
| The promise check's founding | If `found` fails, `status` tells whether it took effect. It was repeated in vain after a kill. | The founding must end in the same time. |

## The second reading

The tester of successors (a model) read all but the last section. It found `months` as strict as in 0.8.0, and the four other checks stricter than before. Nobody else has read the changes below.

| It found | Since then |
| --- | --- |
| In CI the calm is looser than in 0.8.0: any number of seeds could fail so, and an unrelated stall with them. | The guardian's disk must hold a proposal whose roster calls for a warning. At most three seeds and a tenth of a range may fail so. A single seed still may, so CI stays looser there for as long as the wait stays. |
| Any earlier fault of a phone excused exit code 8. | Only a fault during the call or the second before it does, or earlier rot or a torn file. |
| [A successor's reads](successors-status-counts-reads.md) are looser: they leave out `delete` and `get`. | Nothing |
