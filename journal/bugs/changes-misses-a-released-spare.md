# `changes` missed a value that a release had hidden

**Found by** the tester of phones (a model), on the real programs.

**How it showed.** On a metered device a key went from two values to one, and the list was empty.

**Cause.** A release hid a spared value before its heads had come, and the token had one bit for all releases.

**Fix.** A release hides nothing until it has its heads, and the token's digest names each that still waits.

**Test.** `a_release_hides_a_spared_photo_only_once_its_rename_has_come`.

**Cost.** A token of an earlier release gives no list, once.
