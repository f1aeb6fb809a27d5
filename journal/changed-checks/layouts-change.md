# Checks that said a layout cannot change

| Check | Demanded | Now |
| --- | --- | --- |
| `relays_work_together_only_under_the_same_layout` | A relay that restarts with a new layout is refused by its twins until they restart too | Relays pass layouts on, so that state does not last. `a_relay_that_has_missed_a_layout_gets_it_from_the_others_and_keeps_it` replaces it. That twins of different layouts end their link is still checked in `twins/tests/bounds.rs`. |
| `a_cell_keeps_its_relays` | `init` refuses any replacement | `a_change_that_could_lose_saves_is_refused_with_its_cause`: it refuses two of one cell, the removal of a cell with partitions, and a relay that changes its cell. |
| `the_manuals_description_makes_a_service` | `balance` exits 2 on a description | It exits 2 on a relay's settings, where the key that signs layouts is not. |
| `a_line_that_the_relays_cannot_play_exits_2_before_the_run` | A `cells` line that changes the count is refused | It is refused with `--postgres`, and with too few relays. |
| `a_cell_that_cannot_mend_itself_is_not_said_to_catch_up` | A new disk beside an unsure twin is `stuck` | It is `catching_up`, since that now ends by itself. |
| The audit of cells | It followed the three disks of the journal's cell | It follows every disk that has had the journal. Two sites are still needed, however many disks have it in one. A disk that the layout has let go of is not taken for a wiped one, so it excuses no answer. |

**A second reading** found the tests of layouts, replacements, `balance` and `stuck` as strict about the new rules. It did not check the fleet's `cells` line.
The audit is a little looser: a site counts once any of its disks has synced an item, even one that a move then empties. Such a loss shows only in a later answer.

## A move may be refused

The last command of a `hostile --cells` seed had to succeed. A move into a cell with no room is now [withdrawn](../what-a-refill-and-a-move-take.md#a-move-heeded-no-limit), so that cannot hold.
The check accepts the refusal only if the relays' counts show that the room may be lacking: all cells together, with the journal's own counted twice, hold more than `total_bytes_max`.
Twice, because a copy sends each statement before and after the facts. Any other refusal is run again, and fails the seed after 300 s as before. So nothing changes for a seed whose relays have room.
The check `bounded` is unchanged.

**A second reading** found the excuse too wide. With little room it passed any command that had ended without success, also one that never began, or a move that was withdrawn for its bucket.
It now needs the refusal that names the room. One that comes though there is room is still run again, since a relay may have stopped its copy during the faults.
