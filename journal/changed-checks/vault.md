# Checks that changed because the vault is bound to its folder

The rules are in [vault-folder.md](../vault-folder.md) and [flushes.md](../flushes.md).

| Check | Change | Reason |
| --- | --- | --- |
| `disk-snapshot-signs-again`, and `snapshot-of-one-in-seven-wins-twice` in `tools/cases/silence/` | The old bytes come back in the same folder, as well as the same file. | Both imitated a snapshot of the disk in a new folder. That is now noticed, so they would pass at any threshold. |
| `a_hard_link_never_brings_an_older_blob_back` | The links come back into the vault's own folder. The demands are the same. | In another folder a link is always a copy, which `a_snapshot_of_hard_links_is_a_copy_and_using_it_leaves_the_original_alone` checks. |
| `known_issue_opening_a_snapshot_of_hard_links_costs_the_live_phone_its_seats` | Renamed. Its body is the same. | It opens a snapshot of format 1 before the original, which is the part that stays. |
| `an_opening_waits_for_one_that_was_cancelled` | No longer an expected failure. The cancelled opening ends while the second waits. | It used to hold the home for 20 s, and the wait is 3 s. |
| Tests in `tests/disk/` that name offsets | They use halves of 16 KiB, and flip the bits of a slot of 85 bytes. | Format 4. |
| `if_every_address_fails_the_cause_is_kept`, `a_silent_family_costs_one_head_start_and_a_refusal_none` | Replaced by the tests in `net/dial.rs`, which make the same demands and more. | The race now covers the handshake and the look-up. |
