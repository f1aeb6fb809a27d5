# `init` with an old layout blamed a sound relay

- **Found by:** the tester of public reports (a model), on the real programs.
- **Showed:** it advised a new name for a relay that had replaced another, and left a wrong `own.key` behind.
- **Cause:** `init` made a key for each name that its own layout lacked.
- **Fix:** it first asks the relays, and goes by their layout if that has the name.
- **Test:** `init_makes_no_key_for_a_relay_that_only_its_own_layout_lacks`, and the case of this name.
- **Cost:** none is known.
