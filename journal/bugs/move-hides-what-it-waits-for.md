# A move that waited showed an old line, and never the cause

- **Found by:** the tester of the operator's tools (a model), on the real programs.
- **Showed:** a site failed amid `service balance`. The last line stayed an old count, or blamed sound relays.
- **Cause:** the library told each line once, and the program dropped any within a second of the last.
- **Fix:** the library tells it at each pause, and the program drops repeats.
- **Test:** the case of this name.
- **Cost:** none is known.
