# A handover erased a plain vault, and two small faults

Found by the tester of installs and bindings (a model).

| Case | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| handover-overwrites-plain-vault | `open_phone` with the app's vault and a `vault_key` overwrote the live keys in a plain file. | Only a sealed file was compared with the app's vault. | A plain one that is no copy is compared too, and the call fails if they differ. | `a_handover_erases_no_plain_file_that_has_other_keys` |
| demo-of-no-files-cries-wolf | The demo of a folder of empty folders said that a promise was false. | With no save, nothing was pending. | Such a folder is bad input. | `a_demo_of_a_folder_with_no_plain_file_is_bad_input` |

**Cost.** An app that has an old plain file beside its own vault must delete that folder before the handover. The error says so.

A cancelled opening runs to its end on its own thread, and has the home until then (cancelled-open-leaves-home-in-use). The next one failed with `InUse`.
It now waits up to 3 s for the lock. The test is `an_opening_waits_for_one_that_was_cancelled`.
