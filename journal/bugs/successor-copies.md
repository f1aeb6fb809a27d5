# What a tester found in a successor's copies

The tester was a model that had not written the code. The tests are in `tests/node/successors_copies.rs`.

| Case | How it showed, and why | Fix |
| --- | --- | --- |
| acknowledged-save-skipped-after-snapshot, forked-save-is-not-copied | A disk snapshot forked a log. A mark named positions, so one side covered the other, whose saves were never copied. | A mark names heads: each tip, each settled head, and up to 512 facts below the tips. What no held head covers is copied. |
| joining-device-deletes-new-save | A new save looked like a copy of a value that was deleted long before. An undated value matched any date. | Only a key with a write beyond the marks is touched, and a copy of an undated value has no date. |
| replaced-value-returns-beside-other | A key's copies were replaced all or none, so a concurrent value kept an outdated one alive. | All are replaced, and those that stay are saved again. |
| busy-key-goes-back | The search for an original ended after 4,096 versions. | It reads the whole history, in pages. |

These fixes still let deleted values come back. [a-successor.md](../a-successor.md#deleted-values-that-came-back) has the rules that took their place.
