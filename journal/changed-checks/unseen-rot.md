# The case of unseen rot waits for reads

`tools/cases/cells/unseen-rot-fails-wakes-after-refill.py` slept 5 s before it flipped its bits, and 15 s after. Under load, a sleep promises nothing.
It now waits until the relay has read three times all that it holds with no new line in its log, or for 30 s. What it asserts is unchanged, and without the scrub it still fails.

**A second reading,** by the diff and by a model that did not write the change: the demand is the same, but the relay now has up to 30 s to find the rot, where it had 15.
The case waits for the scrub itself, so it says nothing of a relay that is replaced before the scrub has come by.
