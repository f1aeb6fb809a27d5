# A relay that starts while a cell is out of reach counts that cell as empty
**Promise.** P53, P237: `total_bytes_max` counts all cells together.
**Trigger.** Limit 50 MB, cell1 holds 45 MB. The only relay restarts while cell1 is out of reach, and takes 45 MB more in cell0.
**Came.** 90 MB. The control holds 49.97 MB. Unlike the known issue, nobody fills the absent cell.
**Cause.** service/room.rs `usage` falls back on `seen.held_bytes`, which is 0 for a cell never seen.
**Repeats.** 2 of 2. Minor. **Cure to try.** Keep each cell's last size in the others.

Found by the tester of failovers (a model).

**Fix.** Each cell notes the others' sizes in the table `sizes`, and a relay goes by that for a cell that it has never reached.
Counting such a cell as its share of the limit would also stop votes in any cell that holds more than its own share.

**Test.** `a_relay_that_starts_without_a_cell_counts_what_that_held`.

**Cost.** One small write whenever a cell's size has changed by a 64th.

**Open in part.** Relays make the note once a second, and the case stops its only relay right after the upload. So its three runs held 52, 62 and 72 MB, and the last is over the bound of 62.5.
Not tried: to make the note before each commit near the limit. That would not cover a cell that is filled while the others are out of reach:
`known_issue_a_relay_that_starts_without_a_cell_counts_what_no_other_cell_has_noted`.
