# A bad relay filled the reserve with junk in the runs of named facts

- **Found by:** the author of [proofs](../a-share-and-a-proof.md) (a model), by attacking them. It stayed open as an expected failure.
- **Showed:** no guardian could close the recovery's epoch. Each had used up its logs on junk.
- **Cause:** a run is signed on its last fact, and a phone took any run that began with a proven one.
- **Fix:** a run must end with a proven fact, or be a guardian's [bypass](../tails.md). That page has the options and the costs.
- **Tests:** `a_bad_relay_that_gives_a_tail_with_each_named_fact_cannot_block_a_recovery`, the model `tails.rs`, and `every_recovery_ends_though_mailboxes_get_tails_after_each_wipe`.
