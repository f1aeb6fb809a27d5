# A stolen phone's addition outlived its refused removal

**Found by** a fixer (a model), by reading. It broke P33, and is what [an earlier fix](losing-addition-outlives-removal.md) had left.

**How it showed.** Ann's removal of a stolen tablet was refused, since that was no device yet. The laptop's addition then seated it for good, in three ways:
it was done before Ann's letter reached the laptop, it had not left the laptop and was from the letter's own epoch, or the laptop ran 0.8.0.

**Cause.** Only the adder heeded the letter, only for an open addition, and only for one from an earlier epoch.

**Fix.** A device notes each of its own additions, with whether it held such a letter when it was asked. It also notes each addition for which its removal has waited.
If a later letter names the phone, the adder refuses the addition. If that has won all the same, either device removes the phone, once (`operations/unwanted.rs`).

**Tests.** `an_addition_that_is_done_before_its_device_hears_of_the_removal_is_undone` and `an_addition_that_had_not_left_its_device_does_not_outlive_the_removal`.

**Cost.** One row of up to 48 additions. A device that has not heard of a refused removal now refuses an addition in that epoch too.
The thief has the seat from the addition's commit until the removal's. A device that loses its data folder forgets its finished additions.

**Left.** If the adder runs 0.8.0, and the remover never saw the addition while its removal was open, the thief stays (`old-devices-addition-outlives-removal`).
Such a laptop sends the same proposal if the tablet has turned up and Ann adds it afterwards. To remove the tablet then would make its pending saves orphans.
