# One closed mailbox kept restarted twins unsure, and blocked moves

**Found by** the tester of the relays' fixes (a model). [An earlier fix](full-relay-drops-damaged-mailbox.md) caused it.

**How it showed.** One relay had a full disk and one rotten bit. Its twins were sound and had everything.

- A twin that restarted never caught up. The journal's wakes failed as out of date, even once there was room. In a rolling restart, other people's wakes failed too.
- `balance --empty` never ended, though it would have freed the disk.

**Cause.** A closed mailbox counts as damaged until there is room. No tour of a disk with any damaged mailbox counts. That state used to last seconds.

**Fix.** The relay still closes the mailbox. It then drops it, as it did before that fix, if both twins are well: each is sure, in reach, reaches the other and has room, and neither still owes a reply from before the closing.
A confirmed save is on two disks, so one of them has it, and a relay with room salvages its own copy. The usual refill follows, and opens a gap unless both twins vouch for the mailbox. No rule of certainty has changed.
If a twin is not well at any look, the mailbox stays closed until there is room. So does one that was known to be damaged already, as after a restart.

| Rejected | Why |
| --- | --- |
| Let the tour count, and have the restarted twin take that one mailbox for damaged | It would spare other journals. But its refill cannot read the closed copy, so the journal's wakes would still fail. A tour also skips a mailbox whose digest in the index is equal, and after a lost record that proves nothing. |
| Let a damaged source count as copied before the handover | With two such sources a handover would begin that cannot end, and all its partitions would wait. |
| Drop it whenever the twins are well, however late | Two relays have closed it, and one gets room. The other would then drop the rows that the first has lost. |
| Decide at the moment of the failed read | A twin that was cut off a moment ago still counts as in reach. |

These were weighed by reading, and not built.

**Tests.** `a_twin_catches_up_beside_a_full_relay_that_has_met_rot_while_both_twins_were_well`. The tester's two scripts on the real programs failed 3 of 3 runs before, and pass 4 of 4. They wait for times, and so are no cases. `a_full_relay_keeps_a_damaged_mailbox_for_good_if_a_twin_was_away_or_full` guards the other side.

**Cost.** A dropped copy cannot help if the same save is rotten on one twin too, and the other has only just come back and lacks it. A twin whose whole disk has under 40 MiB can report room, yet have none for a salvage.

**Still open.** A mailbox that stays closed has both effects as before (`known_issue_a_twin_catches_up_beside_a_closed_mailbox`). The first rejected rule would narrow that, if the sums of a tour showed closed mailboxes.
