# `review` left out some of a thief's late writes

- **Found by:** a reading of `node/exposure.rs` (a model).
- **Showed:** the list was empty though a thief's write from after his removal was the value. He had written it with a key that he had replaced before, or the owner had made a successor since. A list that was cut at 1,024 keys did not say so.
- **Cause:** it looked only at the seat that the removal ended, and only at the present journal.
- **Fix:** each earlier seat of a removed phone counts, beyond what all closings name in the commit that ended it or in the removal's. A successor also lists the former journal's keys, until they are saved there.
  The program says when the list is full.
- **Tests:** `so_is_a_write_with_the_key_that_he_had_replaced_before_his_removal` and `so_is_its_copy_in_a_successor`.
- **Cost:** the list can have a few more honest saves.
- **Left:** those of the former journal go with `abandon --former`.
