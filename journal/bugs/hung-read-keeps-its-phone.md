# A relay whose reads hung kept the phone that waited for them

- **Found by:** the tester of the operator's tools (a model). The case of this name shows it.
- **Showed:** one relay's reads hung, or took 1.5 s each. A wake of 25 s that needed 8 MB failed there, beside two sound twins.
- **Cause:** only syncs and rounds were timed. And a visit that is on one of the disk's threads runs no timer, so it could send nobody elsewhere.
- **Fix:** work on those threads is a strain once it has lasted 2 s, and for as long as it does. The task that waits for it then ends the leg, if a twin's share has that phone.
- **Rejected:** counting such a relay as stuck. It would then shed to any twin, so three slow disks would send a phone in circles.
- **Test:** `a_relay_whose_read_hangs_makes_way_for_as_long_as_that_lasts`, and the case.
- **Cost:** a lock and a timer for each piece of such work. Anything that keeps one of those threads for 2 s, such as a long compaction, makes its relay late. A backup still waits 60 s for a relay whose reads hang.
