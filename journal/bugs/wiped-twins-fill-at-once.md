# A wiped relay passed the checker's limit by 79 bytes

- **Found by:** the hostile simulator: `--cells --kind people --seeds 35000139`, at 6ebbfb12. Relay 2 held 57,423 bytes, where the checker allowed 57,344: the reserve of 40,960, and 16 KiB for a last statement.
- **The trace:** all three relays are wiped. Within 0.4 s different guardians fill each of them with the chains of two journals, and the twins exchange what they have taken.
  At a later commit that relay fails with 57,418. Of its 16,458 bytes past the reserve, 15,049 came in its twins' frames. It crosses the line by a step of 116 bytes.
- **Verdict:** the relay keeps its rule, as it does with [two fillings](small-relay-passes-its-limit.md). The checker allows those bytes after a wipe, but [was not told of this one](../changed-checks/wiped-twins.md).
- **Test:** that seed fails without the change to the checker and passes with it, where the three relays reach about 58,100 bytes.
