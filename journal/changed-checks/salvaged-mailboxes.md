# A cell's relay keeps the sound rows of a damaged mailbox, and a wake waits for its token

| Check | Was | Is |
| --- | --- | --- |
| `known_issue_a_save_outlasts_damage_to_other_rows_on_both_relays_that_have_it` | It made a read fail, though no row was bad, and expected the loss. | Rows rot, in three ways, and the save must reach every relay that is in reach. The mailbox must still say that it may have lost something. A failure with no bad row still drops the mailbox, as the other tests of damage demand. |
| `a_depot_reports_each_mailbox_that_it_drops_and_any_damage_to_its_index` | A mailbox whose leaf cleaning cannot read is reported, and is gone. | It is reported, a read of it fails as damaged, and the next scrub names it. |
| `wake-ends-before-the-tokens-cell-answers` | It failed if a wake succeeded with no answer about the token. Its control had further wakes to get one. | It fails if that wake took under the 3 s for which it must wait. The bug took 3 ms. The control gets only one wake. |

These have had no second reader yet.
