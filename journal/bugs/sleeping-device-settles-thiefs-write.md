# A thief's overwrites and deletes from after a finished removal are acknowledged through another device's unrelated save

- **Promise:** P63, P10. guarantees.md allows it only through a late guardian's receipt and a base (K11). R11 admits this route in half a sentence, but no known issue does.
- **Trigger:** The removal is `done`, and all five guardians have woken since. One relay was down for it, and then the other is down. The thief writes and syncs. Ann's tablet, which slept through the removal, syncs and saves another key. Wiping the relays after the removal does the same, with no outage (one run).
- **Expected:** The thief's writes are orphans.
- **Got:** On the very device that removed him, `--settled` gives the thief's value, the key that he deleted is gone, and `orphans` is empty. No guardian was late or lost.
- **Cause:** `seen` (`node/owner/values/write.rs:285`) names the unsettled tips of all devices that this one takes for live. `settle` (`journal/settle.rs`) then settles every ancestor, also a removed seat's beyond what the closings name.
- **Repeats:** 3 of 3. **Control** (a guardian reaches the stale relay first): exits 0, 3 of 3.
- **Cure:** Name another device's facts only as far as they are settled, or as far as this write replaces them. Or let a removed seat's facts beyond its base settle without showing.

Found by the tester of thefts (a model).

**Open.** No cure has been tried yet. The case is in known-issues/cases/theft/.
