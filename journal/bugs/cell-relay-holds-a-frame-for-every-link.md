# A relay of a cell holds a large frame for every link
- **Found by:** the tester of limits (a model).
- **Showed:** 6,000 phones uploaded at once to a relay with a slow disk. It grew by about 800 MiB, while its count of large frames stayed near 0.
- **Cause:** a front gave up a frame's place when it had copied it, and a leg its share when the visit took it. The visit then held the frame and its decoded copy while it waited for the disk.
- **Fix:** a frame for the relay's own cell keeps its place among the large frames until it has been worked on. Any frame in a leg or a visit counts against [the budget](../a-budget-for-links.md). With the cure of [the read-ahead](relay-reads-ahead-for-every-waiting-upload.md) too, the relay grows by about 215 MiB, and without that by 587.
- **Test:** `a_frame_for_the_relays_own_cell_keeps_its_berth`, and the case of this name.
- **Cost:** while the relay's own cell is slow, large frames for other cells wait behind those.
