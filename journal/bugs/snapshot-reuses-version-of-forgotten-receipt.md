# A guardian from a snapshot took its forgotten receipt for a remembered one

- **Found by:** the tester of the core (a model).
- **Showed:** one relay was down while three guardians acknowledged a film. One of them was put back from a snapshot of its whole disk, heard that relay first,
  and signed its yes to a recovery. The other relay then brought its receipt, yet it closed without the film, and the recovery showed the replaced value.
- **Cause:** the yes had used the receipt's version again. [Votes and closings](snapshot-takes-forgotten-vote-for-its-own.md) were compared by what they say, but receipts only by version.
- **Fix:** `Record::forgot_receipt`. A genuine receipt of the phone's own seat, in the present epoch, proves the vault stale if it names a position of a present device
  that is beyond both the vault's heads and all that the journal credits that seat with. Its version must be later than the last distrust of the data folder.
- **Argument (R15):** a receipt leaves only once the store has it, and storing it raises the seat's cover to each head of a present device. A cover falls only when the folder is
  lost, put back or repaired, and each of those skips versions. So a sound phone's cover reaches all that it has named since its last skip.
  Compactions keep branches and covers, and a later receipt that names less leaves the cover as it is. The rule only silences a guardian, which the model of agreement allows at any step. No new model was written.
- **Not taken:** the vault's heads alone. A late closing or a take-over replaces them with leaves, so an honest receipt can name a log that they lack.
  Nor a closing that waits for the facts of such a receipt: a bad relay could replay one whose facts are gone, and block a sound guardian.
- **Tests:** `a_guardian_knows_its_forgotten_receipt_though_it_has_used_that_version_again`, and the case of this name.
  `a_receipt_from_before_a_lost_data_folder_costs_no_seat` guards the other side, and passed before too.
- **False proofs:** the hostile simulator puts no guardian's blocks back, so the rule must never fire there. In a build that printed each time it did, it fired in none of 800 seeds:
  100 each of `disks`, `honest`, `liars`, `months`, `repairs`, `deletes`, `people` and `narrow`.
- **Cost:** none in speed or formats.
- **Left:** only the version tells if the snapshot has also lost its data folder since it used that version, if the receipt's epoch has ended,
  or if the snapshot has since vouched for the same position in a device's other fork.
