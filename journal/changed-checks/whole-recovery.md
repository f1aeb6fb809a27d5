# The program's test of a whole recovery

`a_whole_recovery_exports_everything_before_it_is_done` demanded that the roster's first guardian had closed. Rosters are in the order of random keys,
so that was one of the two sleepers in two runs of five. It now checks each of the five by name, which is stricter.
