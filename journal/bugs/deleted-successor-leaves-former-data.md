# Deleting a successor left the former identity's data on its devices

**Found by** a reader of the manual (a model).

**How it showed.** After the deletion, a device's disk still had every value in the abandoned journal. On a device that still kept that journal, `abandon --former` was refused for good.

**Cause.** Abandoning a journal only retired its record, and a deletion erased only its own journal.

**Fix.** A deletion also erases the abandoned journals that led to the successor. A device that still keeps one may abandon it afterwards with `--partial`, which erases it.

**Given up.** Erasing a journal that is still kept. It may have saves that were never copied, and going back to it is the way out of a successor that was made by mistake.

**Cost.** None for a save.

**Test.** `deleting_a_successor_erases_a_former_identity_only_once_that_is_abandoned`.
