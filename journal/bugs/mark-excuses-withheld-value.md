# A mark excused a lost former journal, though its pass had withheld a value

**Found by** the fixer of successors (a model), by attacking [the new rules](../accounting-by-hash.md).

**How it showed.** A founder had heard a thief's pending delete, and so had not copied an acknowledged value. It then lost its data folder, and `abandon --former` went through.

**Cause.** An empty journal has no values to look for, so the device went by the mark's heads. It did the same for its own later marks of 0.8.0, which may lack their copies.

**Fix.** A mark's name says if its pass has left out a put that may show again. Such a mark excuses no fact that a device lacks, and of 0.8.0's marks only the founder's first does. Nor does one that descends from an orphan, which may be a copy that it relied on.

**Cost.** Such a device must fetch the former journal again, or use `--partial`. Until then `wait` does not end.

**Test.** `a_mark_that_has_passed_over_a_value_excuses_no_lost_former_journal`.
