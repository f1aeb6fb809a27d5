# A stolen device read a third device's save if its remover's new key won the epoch

**Found** as the twin of [the remover's own save](removers-new-key-lets-thief-read.md).

**How it showed.** Ann's `replace-key` was out when she removed the stolen phone. She changed a password on her tablet. One relay was down until the new key had won. Guardians gave it the save, and it gave that to the thief.

**Cause.** A letter goes with its seat. Replicas that had it remember it, but could not pass it on, and the new seat says nothing until it wakes.

**Fix.** Each other device and each guardian **echoes** the removals of a device that is getting a new key, or has yet to wake under it, in a letter of its own. A device gives no facts until it has.
An echo names the epoch in which the new seat begins. It counts as the remover's word only in that seat, and only until the remover has woken there. Before that it just travels ahead of facts, as the letter does. This adds to R11.

**Argument.** Whoever has heard of the removal now has a letter of its own that says so, and that outlasts the commit. That is the rule that `tests/agreement/leaving.rs` checks in every state, and it fails there without echoes.
An echo only keeps facts back. It ends as the remover's letter would: with the remover's next wake, its removal, or a recovery. So a sleeper's echo does not outlast a cancel from the new seat (one from the old seat [was overlooked](stale-echo-revives-cancelled-removal.md)), and a false one counts only while some device has yet to wake in its seat.

| Option, not taken | Why not |
| --- | --- |
| The new seat passes the old seat's letter on | It does, when it wakes. The gap is the time before that. |
| Replicas keep the old seat's letter | Earlier releases drop it, so their digests would differ until the remover wakes, and so would those of a twin of the first release with cells. |
| Send the letter ahead of the commit | A mailbox may have the commit from a peer that never had the letter. |
| All devices hold their saves back, as the remover does | If the remover is lost, no save is acknowledged. |
| Only devices echo | Built first. A device that sleeps through that epoch never hears the letter. |
| Echo every removal | Each ordinary removal would cost every member two more statements. |

**Tests.** `a_third_devices_save_is_kept_from_a_thief_though_the_removers_new_key_wins` was the expected failure. The three tests after it cut wakes, wipe the tablet, keep the letter from the tablet or the guardians, and cancel.

**Cost.** Two statements from each member, only if a removal meets its remover's new key. The letter has a further field, and no release has had that letter.

**What is left.** A relay signs nothing. So if only mailboxes have had the letter when the key wins, one that missed it gives facts until the remover wakes. Nobody who saves has then heard of the removal.
