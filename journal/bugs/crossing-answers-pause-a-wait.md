# Answers that crossed in a cell paused a recovery's wait

**Found by** the test `a_wait_stands_still_while_all_relays_of_a_service_are_down`, once twins had stopped pulling for offers that cross.

**How it showed.** With all relays up, a wait of two days had not ended after two days.

**Cause.** A cell's first answer amid a wait counts a break. Three guardians asked three twins in the same moment, so each twin counted one, and each guardian got a stamp with only that one.
Merged, the slips gave a fourth stamp, and a guardian counts only the time between equal stamps. The race was always there, and could only lengthen a wait, by the time until the guardians' next wakes.

**Fix.** When a twin's slip brings a break, the mailbox has its listeners ask again. It leaves out those that have had a doubted answer, since each of those counts a break too.

**Test.** The same one.

**Cost.** One more question from each member that is online when a break is counted.
