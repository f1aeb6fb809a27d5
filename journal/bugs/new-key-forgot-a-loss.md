# A new key could end the report of a lost save

Found by `tests/node/repairs/seeded.rs`, once damage could hit one save on both devices (story 1002851).

**How it showed.** Damage took the first and the last of three pending saves, and the second was saved again. A guardian then brought the first two back. After a
`replace-key`, `lost_facts` fell to 0, though the third save was gone.

**Cause.** A rescue lowers the tip that the vault remembers by the facts that it has saved. The vault forgets a log of an earlier seat once its tip is settled, and
took the lowered tip for the real one.

**Fix.** It keeps a lowered tip, as it keeps any lost one.

**Test.** `a_new_key_forgets_no_loss_behind_a_rescued_save_whose_original_came_back`, which fails without it.

**Cost.** About 40 bytes stay in the vault for each rescued log.
