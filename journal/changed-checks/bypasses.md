# Checks that changed with bypasses

| Check | Demanded | Demands now |
| --- | --- | --- |
| `known_issue_a_bad_relay_that_gives_a_tail_with_each_named_fact_cannot_block_a_recovery` | That the recovery is blocked. | Without `known_issue_`: that it ends. Its forks have a third more facts. |
| `a_relay_that_only_a_token_names_gets_no_tail_into_the_reserve` | The same, for one kind of relay. | It is gone, since all relays are now of that kind. |
| `a_named_fact_passes_an_honest_mailbox_that_has_it_only_with_a_tail` | That a full phone gets the fact, by taking the tail. | The model `tails.rs` has both of its cases among its own. The phone must get the fact, and not the tail. |
| The model `tests/agreement/leaving.rs` | That no replica would give the save to the leaving device. | The same with bypasses, and also for the guardians that it proposes. |
| `story` in `tests/node/space/thefts.rs` | | Its seeds draw and do what they did. It takes the way to fill a mailbox as an argument. |

**Second reader** (a model): as strict. The model plays both cases of the test that is gone, as `WithTail` and `BeforeJunk`, and also bounds what the phone takes. The kind of relay that the other one tested no longer exists.
The model of leaving keeps its property and its four refutations, and has more steps. The old stories keep their seeds, sizes and draws.

**Second reader** (a model): read again after wiped guardians joined the model `tails.rs`. It keeps its cases, both properties and the three refutations, and gains two properties and a refutation. The stories keep their seeds and draws.
Its set-up now stores each holder's runs as owed ones, in the old cases too. So it no longer notices a holder with unlimited room that refuses such a run when it is not owed. What it demands of the phone is as strict.
