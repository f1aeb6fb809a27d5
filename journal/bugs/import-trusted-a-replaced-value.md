# `import` skipped a file that the device's own lost save then replaced

Found by the tester of clients (a model).

**How it showed.** A device overwrote a photo, and its data folder was put back. `import` called the good photo unchanged. The overwrite then came back from a relay, and replaced it.

**Cause.** A plain save dismisses the device's lost saves of its key. `import` made none if the key showed the same bytes.

**Fix.** It asks `Node::may_have_lost`, and saves a file again if a lost, waiting or parked save of its key is not dismissed yet.

**Tests.** `a_device_knows_which_keys_a_lost_save_may_still_replace`, and `tools/cases/repairs/import-skips-file-that-an-older-save-replaces.sh`.

**Cost.** The vault knows lost keys only by one of 64 bits. So the first import after a loss saves some other files again too, and all of them if hundreds of saves were lost.
