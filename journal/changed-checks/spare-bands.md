# The load that changed when a cell seemed to fail at ten times its ceiling

`relay -- ceiling` dropped a device that found no journal free of guardians. Beyond the ceiling that was five in six, so it [measured itself](../ten-times-the-ceiling.md).
Such a device now saves in a spare band. The same phones come at the same times, and every answer is checked as before. The load only gains wakes that it used to drop, and the cell has 21,000 more mailboxes.

No guardian fetches what is saved in a spare band, so those saves cost the cell less than others. Their devices still compare.
