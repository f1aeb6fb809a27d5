# A wake could end between a stand-in and its index's last word

**Found by** a tester of the fixes to values (a model), on the real programs.

**How it showed.** After a short wake a replaced index came first. Another device then saved that index, and the photo's batch stayed orphans.

**Cause.** The stand-in was written in the first step, and the last word only in the bulk lane's turn.

**Fix.** A step with a stand-in goes on to the end, and there are stand-ins only if at most 4,096 facts are owed.
Owing the word whatever has been written since was rejected: its repeat would end the other device's value unseen.

**Tests.** `no_step_ends_between_a_stand_in_and_the_last_word_of_its_index`.

**Cost.** Such a step can be as large as those facts, up to the quota. With more facts, the notes wait for the photo, as they did before there were stand-ins.
