# The real run of `never-together` deletes earlier

The last tester of cells (a model) read it, and judged it as strict, but for a delete within 200 ms, which the test's slack never promised.

**Was.** The script deletes at 770 s, and that phone goes offline at 780 s. At a speed of 50 the delete had 200 ms to be synced and sent, though the test lets a host lag by 500 ms. If it misses that window, it cannot be acknowledged before the end.
It failed once in CI on a busy machine, with "line 14: never done". That history was not kept, so the cause is inferred. A delete at 779.99 s gives the same line and counts. Freezing the relays for those ten seconds does not, so the phone's own syncs are the likely cause.

**Is.** The real run plays a copy in which the read and the delete come at 719 s and 720 s. The windows, the other steps, the checker, its slack and the expected steps are the same. The simulated run plays the script unchanged.

With 110 or 210 ms added to every sync of the whole run, the old script loses the delete and the copy does not. Both then lose the photo, so the test still needs a disk that is mostly faster than that. With 60 ms both pass.
