# Taking back copies fills successor

**Promise.** P200 (an orphan can be kept), P202 (saves that do not fit take no room), and step 4 of "When the quorum is gone".

**Trigger.** A successor holds 55% of its quota, all acknowledged. A stolen former device deletes those keys there, pending. `abandon --former` is refused and advises `succeed`, which she runs.

**Expected.** The photos stay, or become orphans that she can keep. **Came.** `succeed` exits with 6 after ending 62 of 76 copies. The journal is full, so `orphans --keep` and a new photo exit with 6. `export` exits with 0 and 14 files. Only `--history` reads the rest.
After `compact`, yeses and 30 days, `--keep` works, but `succeed` is again `full`, so `abandon --former` is still refused.

**Cause.** `take_back_copies` (owner/copying.rs:283) calls `set_aside`, which copies the whole value again though the successor has it. `--keep` needs a third copy. So this should begin once a third of the quota is hidden.

**Repeats.** Deterministic. The control deletes 11 photos.

Found by the tester of people and their phones (a model).

**Fix.** A device takes a copy back only while that leaves half of the quota free. At most half of what is used can be such values, so all can be kept. The other copies go on showing, as another device's do.
That [gave a wrong answer](half-full-successor-answers-replaced-value.md), and an exact count has taken its place.

**Test.** `a_device_takes_back_no_more_copies_than_it_has_room_to_keep`.

**Cost.** In a fuller successor, a value shows although a phone that has not joined has deleted it. A successor that this bug has filled needs a compaction.
