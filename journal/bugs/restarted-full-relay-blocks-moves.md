# A relay that restarted on a full disk blocked every move off its cell

- **Found by:** the tester of the operator's tools (a model). The case of this name shows it.
- **Showed:** `balance --empty 0` waited without end for that relay to catch up, though two sure twins had everything.
- **Cause:** a full relay cannot catch up, so it stays unsure. The command waited for all six to be sure, and the new relay in its site counted only a copy from a sure one.
- **Fix:** the command does without one former relay that is unsure and has no room, if both its twins are sure. Before the handover, a copy from an unsure relay is good enough.
  The model of moves asks no more: all three former relays must sync each layout, and the new cell must then catch up with two sure ones. Both still hold.
- **Rejected:** letting a full relay become sure by a tour that needs no pull. While its twins take saves, there is no such tour.
- **Test:** `partitions_leave_a_cell_of_which_one_relay_has_restarted_on_a_full_disk`, and the case.
- **Cost:** that site's copy lacks what the full relay does, and takes it after the handover, while the other two serve.
- **Left:** a move still waits if two or three former relays have restarted on full disks. `known_issue_partitions_leave_a_cell_of_which_two_relays_have_restarted_on_full_disks` shows it.
