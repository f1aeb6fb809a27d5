# The load that changed when a cell seemed to fail at ten times its ceiling

`relay -- ceiling` dropped a device that found no journal free of guardians. Beyond the ceiling that was five in six, so it [measured itself](../ten-times-the-ceiling.md).
Such a device now saves in a spare band. The same phones come at the same times, and every answer is checked as before. The load only gains wakes that it used to drop, and the cell has 21,000 more mailboxes.

No guardian fetches what is saved in a spare band, so those saves cost the cell less than others. Their devices still compare.

**Second reader** (a model): looser. The old load did starve itself, so a change was due. But the new one is easier, and does not show that the missed target is met.

- **The work is not the same.** A save in a spare band brings no guardian's fetch and no receipt. That is how an overloaded cell comes to do twice its ceiling, so 13,400 cannot be set against 80% of that ceiling. The unchanged 6ebbfb12 went from about 4,000 to about 13,000 by this change alone.
- **It no longer catches a cell whose guardians starve.** Waiting guardians used to lower the count of saves. Now 98% of them can be late while that count rises, though a save needs them to be acknowledged.
- **No guardian checks what a spare band holds.** Only its own device compares.
- **It applies to every load.** In a burst or a search for the ceiling, a device with no free band counted as late, and can now count as on time. The ceiling of 7,160 is from the old load.

`figures.md` has lost the target and its miss. It names the 20,000 links and the few guardians, but not that five wakes in six are still unsent, or that saves go to journals with no guardians.
To mend it, say there that the target is not shown, and count the saves in spare bands apart.
