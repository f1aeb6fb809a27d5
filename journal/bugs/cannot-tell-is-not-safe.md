# "Cannot tell" was reported as "safe"

Cases: status-says-safe-on-restored-phone, recover-forgets-pending-saves, abandoned-save-reads-acknowledged, wait-ok-after-lost-save. Found by the
testers of the library, of rival commits, of the command line and of the review's suspicions (models), on 6a26ea1.

| How it showed | Cause | Fix |
| --- | --- | --- |
| 0 pending and 0 orphans on the phone with the only copy. | Orphans were counted only on a device that was ready, and only once indexed. | They are counted in every phase, and a fact that cannot be opened yet counts as one. |
| `recover` and `accept` made a removed phone forget its saves, lost ones too. | Both cleared the tips of its logs. | The tips stay until they are settled or dealt with. |
| A save of an abandoned draft read as acknowledged while the phone caught up. | Only its position was compared. | It needs the hash, and is `busy` otherwise. |
| `sync; wait` exited with 0 after a loss. | `wait` failed only if the count rose while it ran. | It notes the loss that it has reported in the home's `reported-loss`, and fails for any other. |

**Tests.** `a_removed_phone_counts_its_unsafe_saves_while_it_waits_for_a_seat`, `a_save_of_an_abandoned_draft_is_never_called_acknowledged`, and the
end of the test of `wait` in the program's `old_disks.rs`.

**Cost.** A new device may count orphans for a moment while it fetches. A loss that 0.6.0 had reported fails `wait` once more.
