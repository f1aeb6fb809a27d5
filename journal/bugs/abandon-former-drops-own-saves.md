# An empty former journal passed for a copied one

**Found by** the tester of people's stories (a model), on the real programs.

**How it showed.** A device lost its data folder and then joined a successor. `wait` and `abandon --former` succeeded, and its acknowledged note was never copied.

**Cause.** "All is copied" compared the marks only with what the device held. The device also spent its one unasked copy on the empty journal.

**Fix.** One function, `knows_of_gap`, decides for `succeed`, `status` and `abandon --former`. It looks for each head that the device knows of, by hash, in the journal and in the marks.
A mark now also names the heads that the vault remembers, so a device that loses its folder after copying still has its proof. The unasked copy waits while the former journal is behind.

**Given up.** Copying unasked again and again until the device has caught up: it may never do so, and a thief could then write into the successor for good.

**Cost.** If nobody has the former journal any more, such a device needs `--partial`, and `wait` does not end until it has abandoned that journal. Ordinary saves cost the same.

**Tests.** `an_empty_former_journal_is_no_proof_that_all_is_copied`, which fails on 0.8.0, and the model's trap `TrustsEmptyJournal`.
