# A sleeping guardian's echo revived a cancelled removal

**Found by** the tester of the phones' fixes (a model). [Echoes](third-devices-save-reaches-thief.md) had caused it, and no release has it.

**How it showed.** Ann's desktop was getting a new key when it removed a mislaid tablet. One guardian woke. The tablet turned up, and the desktop cancelled the removal. Once the new key had won, the tablet was leaving again, and got no facts until the desktop woke.

**Cause.** An echo counted as soon as the remover had its new seat, even where the remover's own later letter had withdrawn it. The others then echoed the echo.

**Fix.** The letter has an **edition**, which rises when its operations change, and an echo names the edition that it repeats. A replica remembers the old seat's last edition, and there an echo of an earlier one does not count.

**Argument.** An echo is set aside only for a later word of the remover itself. If that word has the removal too, it counts by itself. A removal after the cancel has a still later edition, which a saver must echo before it gives facts.
`tests/agreement/echoes.rs` checks both sides in every state of a removal, a cancel and a second removal. `tests/agreement/leaving.rs` has no cancel, and still checks that the word goes ahead of the save.

| Option, not taken | Why not |
| --- | --- |
| Undo the echoes | A thief would read a save again. |
| An echo counts only where no letter is known | The model refutes it. A mailbox that has the cancel, and misses a second removal, gives the save away. |
| The echo names the letter's version | By reasoning, not tried: two removers that both change their keys echo each other, so each letter would cause the next without end. |

**Tests.** `an_old_echo_does_not_revive_a_removal_that_was_cancelled_before_the_new_key_won` failed before. `a_mailbox_that_has_only_the_cancel_heeds_the_echo_of_a_further_removal` guards the other side.

**Cost.** One number in the letter and in each echo, and one small row for a device that has changed its key. Members echo again when the remover's operations change in that epoch.

**What is left.** The cancel goes with the old seat. So a replica that has missed it still heeds the old echo: it shows the tablet as leaving, and gives it no facts, until the remover wakes. The others give them.
In the tester's case that is Ann's phone, which slept until the commit. To echo the cancel too would let a thief's false echo end a true removal.
The expected failure is `known_issue_a_device_that_has_missed_the_cancel_heeds_no_old_echo`.
