# Film saved again after lost folder

**Promise.** R16, "Chunks whose value never came", and P50. Minor, since a note and then `replace-key` get out of it, but nothing says so.

**Trigger.** Part of a film is acknowledged, the phone loses `data/`, and the first save afterwards is that film.

**Expected.** It fits, or "replace its key". **Came.** Exit 6, "it holds 4200320 of 8388608 bytes", with no key and `reclaimable_bytes` 0.

**Cause.** `ends_of_left_logs` (journal/stranded.rs:67) needs a later log of that seat, which only a successful save starts.

**Repeats.** Deterministic. The control saves a note first, and gets the advice.

Found by the tester of people and their phones (a model).

**Fix.** Before it answers `full`, a device also weighs the chunks that its next save would strand.

**Test.** `a_device_whose_allotment_holds_half_a_film_is_told_to_replace_its_key`.

**Cost.** Each such refusal reads those chunks, until the device has saved anything.
