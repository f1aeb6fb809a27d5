# The release checks of 0.10.0

These ran on a busy machine, on several commits of the release's last hours. Hostile seeds and the clients' record are not in this entry.

## What earlier releases stored

| What | Releases | Shown by |
| --- | --- | --- |
| Phones' homes and a lone relay's folder | 0.5.0 to 0.10.0 | The suite `formats`, where they also go on saving and recovering |
| A lone relay with its bucket, a parcel, a chain, a pass and a look-up's state | 0.8.0 to 0.10.0 | `cli/upgrades.rs`. Earlier releases had no bucket. |
| Separate relays, into a cell | 0.5.0 to 0.7.0, and 0.9.0 | `cli/imports/relays.rs` |
| The same with a bucket | 0.8.0 to 0.10.0 | `cli/upgrades.rs`, new |
| A service on PostgreSQL and its backup, into cells | 0.8.0, 0.9.0 | `cli/imports/backups.rs` |
| A cell's folders with their slips, its layout, its bucket and its backup, and a draft's backup | 0.10.0 | `cli/upgrades.rs`, new |
| A cell's push record, and the warrants' waits | 0.10.0 | Their bytes in a test beside each, new |
| Phones of 0.9.0 beside new ones, amid a removal and in a recovery, on a new lone relay and through a front on two cells | 0.9.0 | `old-phones-remove-a-device-on-new-relays`, new |

The fixtures of 0.10.0 were written on fdd03165. The new ones found no fault. `releases/make` still began a service on PostgreSQL, and now begins a cell.
A layout signs its addresses, and fixed ports would collide between checkouts. So the test reads the stored layout, and starts the stored folders under a new one.

## Installing

`tools/check_install` ran only the demo. It now also starts two cells, kills a relay, saves and makes a backup.
Both installs passed twice, built without optimisation. `bindings/check-phones packages` built the Android archive and the Swift package, with neither the NDK nor Xcode.

## Fuzzers

Reading each parser between relays showed three gaps:

- `forwarding` never reached the letters about pushes, since its relay sends no pushes and so admits no courier. `letters` is new.
- Nothing sent a greeting or an operator's request to the port for relays. `between` is new, and asserts at its start that each of its requests is answered.
- `twins` had no bucket, and no seed about a lost object. It now has both.

Each target ran on one shared core, and none failed. All ran again for 15 s on a later commit. These are short runs. [fuzz/README.md](../fuzz/README.md#not-fuzzed) says what is left out.

| Target | Minutes | Inputs | Edges covered |
| --- | --- | --- | --- |
| `backup` | 2 | 334,260 | 2,648 |
| `between` | 1 | 10,977 | 13,366 |
| `bodies` | 1 | 4,154 | 19,361 |
| `chain` | 1 | 399,483 | 4,015 |
| `connections` | 1 | 20,406 | 13,649 |
| `control` | 1 | 32,316 | 17,578 |
| `depot` | 2 | 3,161 | 2,427 |
| `draft_backup` | 1 | 28,345 | 6,414 |
| `files` | 1 | 902 | 2,893 |
| `forwarding` | 1 | 222,530 | 4,656 |
| `frames` | 1 | 7,944 | 30,579 |
| `layout` | 1 | 321,372 | 3,943 |
| `letters` | 2 | 11,456 | 5,443 |
| `look_up` | 1 | 27,171 | 3,809 |
| `old_backup` | 1 | 108,180 | 1,241 |
| `parcel` | 1 | 6,721 | 11,983 |
| `pieces` | 1 | 46,215 | 511 |
| `records` | 1 | 505,334 | 889 |
| `rows` | 1 | 13,319 | 26,513 |
| `secrets` | 1 | 2,787 | 21,379 |
| `settings` | 1 | 14,233 | 36,953 |
| `tokens` | 1 | 2,281 | 11,233 |
| `twins` | 2 | 33,276 | 14,972 |
| `upgrade` | 2 | 19,000 | 20,521 |
| `vault` | 1 | 138,653 | 27,121 |

## Planted bugs

All 92 ran, on e1c8b5c1, and 91 were caught. One build has them all. It took 7 minutes, and the bugs 17 more, on three to five threads.

- **`upload-named-without-its-note` survived.** Its test has a lone relay, and since PostgreSQL went only a relay of a cell writes an upload's object itself.
  `an_upload_to_a_cell_names_no_object_that_was_collected_meanwhile` is new, and fails with that edit.
- The five in cells fell at the seeds 2, 1, 2, 118 and 150.
- `forgotten-vote` now needs seed 1,750, where it once needed 287. It took 10 of those minutes. No other needed a seed above 281.

[The switches](switches.md) have their own entry.

## The release candidate

| Check | Commit | Result |
| --- | --- | --- |
| `tools/check_install`, with the release profile | f00f84ec | Both installs run the demo and a service. |
| All 25 fuzzers, for 15 s each | f00f84ec | No find |
| [The promises](checks-of-0.10.0.md), with 23 new seeds on cells and separate relays | f7466e0d | All held, in 246,860 calls under 6,997 faults. |
| The same, with 23 further seeds | e1ef9b44 | **One failed:** [a replaced value showed](bugs/replaced-value-shows-beside-its-successor.md). |
| `tools/check_install` | 040f1732 | Both installs run the demo and a service. |
