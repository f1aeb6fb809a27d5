# What a tester found in the move that copies first

The tester was a model that had not written the code. Its cases are in `tools/cases/moves/`, and each fix has a test that failed before it.

| Case | How it showed, and why | Fix |
| --- | --- | --- |
| killed-cancel-costs-seats | A new phone that was killed just after `move cancel` counted as a copy, and got no seats. A blank vault had count 0, and such a vault's first change is never completed after a crash. | A blank vault begins an era, as a new one does. |
| second-parcel-destroys-finished-move | One old phone had finished. A second moved to the same request, and the unlock erased the only secret that opened the first one's parcel. | A parcel names its phone. A locked phone refuses another phone's until it cancels. |
| cancel-forgets-restored | A restored home took a parcel and cancelled, and then looked new. The rows that named its identity were gone. | The vault notes that identity before the rows are dropped. |
| half-moved-sync-says-caught-up | Only frozen and locked phones refused calls. | Every phone whose store is not its own does. |
| refused-put-is-saved | `put` saved, the phone froze, and the question for the save's state was refused. | The save is reported as pending. With `--wait`, the error says that it is saved. |
| full-disk-at-upgrade-costs-seats | The upgrade's write of the vault failed at its rename, and the next write went on top. A slot two ahead of its name means a copy. | A write first finishes one that was cut short. |
| Found by reading | Mending the vault's file began by writing its only sound half again, so a power cut could tear both. | The other half goes first, unless it is sound and the newest slot may not be on disk. |

## A cancel after the finish

Case cancel-after-finish-strands-the-old-phone. The new phone cancelled in place of unlocking, took in another phone, and so erased the only secret for the first one's parcel.
It had taken its own cancel for news of the old phone. Reading found two more ways to lose that secret: eight further requests, and a move of the new phone itself.

| Option | Verdict |
| --- | --- |
| Keep the secret through the other phone's unlock | The parcel would open, but one home holds one phone, so either is still lost. If both parcels answer one request, the second could also be taken twice. |
| The old phone's cancel shows a code that frees the new one | A fourth code for every app, and it does not help if the old phone is gone. |
| Let `abandon` free the home | That is the same silence under another name. |
| **The home stays promised to the first phone** | Chosen. A home that can take a parcel has no identity or seat, so a new home costs nothing. |

A parcel of 0.7.0 or earlier is still taken after a cancel. Its phone has surely erased its keys, and cannot answer another home's request.
