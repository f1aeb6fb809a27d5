# Sound guardians looked silent or lost, and old proofs looked new

Cases: clock-makes-guardians-silent, new-key-makes-guardians-silent, copy-unseats-living-phone, left-friend-shows-bad-share,
health-wait-takes-old-proofs, and the known stale proof after a reboot. Found by the testers of earlier leads, of the cluster under load and of the
clients (models), on 6a26ea1.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Setting the clock made all five silent. | Silence was timed by the wall clock. | By steady time. |
| So did a new key or a deal. | Answers to the last challenge could no longer be checked, and its clock ran on. | Such a challenge is void. Its time does not count, and the device challenges again at once. |
| A backup that was tried on a spare phone left the real one `seat_lost`. | The copy's report stood for good. | A proof outweighs it if the challenge came after the device saw the report, and until the guardian falls silent. A report carries the version of the seat's last proof, so an original that is lost later reports again. Without that, hostile `moves` seeds 81000095 and 81000153 failed. |
| A friend that had left showed `bad_share`. | It gets stances without the revocations that explain them. | A phone that has left reads no trouble from stances. |
| `health --check --wait` took old proofs. | It compared two readings of the wall clock. | It waits for `has_met_last`. Two challenges in one second now differ. |
| "Recoverable" after a reboot with the clock set back. | Nothing bounds how long a machine was off. | Only challenges since the machine started count, and the first wake makes one. |

**Tests.** The last five of `tests/node/health.rs`, and `a_phone_that_has_left_reads_no_trouble_from_stances`.

**Cost.** After a reboot, a move or the upgrade, `health` is unknown until a quorum has answered again. Time that a device is switched off does not
count toward a guardian's silence. The vault grows by about 20 bytes. If the original is then put back to before it knew the journal, its `Disown` is no
new report, and the seat shows as lost only after 7 days.

**After an old data folder** (old-folder-says-recoverable and old-folder-fakes-silence, found by the tester of the core under load and faults, a model). Proofs are in the vault,
and the reports that void them are in the folder, so `health` went from false back to true. A phone that falls behind now counts no earlier proof as fresh, as after a reboot.
Each such report moves the vault on, so a folder without it is behind.
The cost is that `health` is unknown after a restore or a repair until a quorum has woken.
Tests: `a_data_folder_from_before_three_seats_were_lost_does_not_make_it_recoverable` and `an_old_data_folder_makes_no_guardian_silent`.

The first fixes acted only when `health` was called, and began a silence at the last proof. The tester of addresses and restores (a model) got round both
(status-then-old-folder-says-recoverable, old-folder-after-pause-fakes-silence).

The first fix also caused endless traffic, in hostile `moves` seed 94001495 at 9b7b5ac. Each call of `health` that said "not recoverable" led to a new challenge, each
proof to a new report from a copy of that guardian, and so on. `health` no longer has that effect, and the seed passes.

**The start of each silence** is in the vault too (old-folder-clears-silence and upgrade-makes-guardians-silent, found by the testers of the clients' record and of upgrades, models). It was a row. Forgetting an
old folder's row made a lost guardian look sound for another week, and believing the row of 0.5.0 made five sound ones look silent. The row of 0.6.0 is read until the first challenge after the upgrade, if any guardian has met the last one (upgrade-clears-silence, which the first fix caused). The cost is about 190 bytes of a device's vault. The test is `nor_does_it_end_a_guardians_silence`.
