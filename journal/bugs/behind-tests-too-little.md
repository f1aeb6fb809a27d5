# A device that was behind read and saved too early

Cases: old-folder-undoes-edit, old-folder-undoes-delete, view-goes-back-after-compaction, key-vanishes-after-compaction,
restored-folder-settles-removed-write, restored-folder-writes-under-removed-key, done-operation-goes-back, catching-up-saves-past-quota,
restores-strand-all-saves, sound-save-reported-lost, and, in the first version of this fix, cut-refetch-undoes-edit and metered-restore-locks-phone. Found by the testers of a phone's disk, of months and years, of access and privacy, of the
cluster under load and of the review's suspicions (models), on 6a26ea1.

| How it showed | Cause | Fix, in `node/behind.rs` |
| --- | --- | --- |
| A save on an old folder went under a removed phone's key, settled that phone's later write, passed the quota, or started a log that no peer would take. | A device could save while it caught up. | It answers `busy`. No device saves under a key from before the last removal that it knows of. |
| The roster went back after an operation was done. | The vault remembered the chain only when a view was shown. | A device's vault remembers every commit that its duties have seen. |
| An edit lost to the phone's own earlier value, and a delete deleted nothing. | The save did not descend from the lost writes. | The phone stays `catching_up` while it lacks its own saves, until a peer has sent all that it has. Later writes dismiss those that are still missing, in case they turn up. |
| An older value, or none, was shown as settled. | What it had shown came back without bodies, ahead of what replaced it. | It is behind until the heads of every release are settled. |
| A large pending save on a metered link kept the phone from all else. | It waited for every save of its own. | Once only large ones are left, which a peer has, it is active. They count as pending, and conditional saves wait for them. |
| After a second restore a sound save was called lost. | Only the present log counted as possibly missing. | Every log that the vault remembers does. |

## The change to R14

A device that is catching up takes no save. That removes behaviours and adds none, so every safety argument stands. It cannot wait for good
on its own account: what it showed is acknowledged, guardians approve a release only on settled heads, and one complete fetch ends the wait for its
own pending saves, whatever that brings. A draft has no peers, and does not wait. The dismissal of lost saves is part of the change to R5, in
[which-writes-are-live.md](which-writes-are-live.md). The hostile simulator explores the rule with restored, wiped and rotten folders.

**Tests.** `tests/node/behind.rs`. Three older tests saved on a restored folder before any sync. The two in `disks.rs` and `bounds.rs` now require
`busy` there, and then what they required before. `scripts/old-disks.jsonl` keeps that save, and makes it again once the phone has caught up.

**Cost.** After a lost or old data folder a device can neither read nor save until it has synced, on an unmetered link if it had shown
large values. A new device saves only once it is ready. Each commit costs a device one write to its vault.

**Given up.** Keeping the last removal and the journal's size in the vault, and saving meanwhile. The save would still not replace the values that
the phone had shown of other devices.

**Still open: a seat's 32 logs.** Each lost folder still starts new logs, so after 32 a device is refused until `replace-key`. Going on in the old log
is unsafe: the lost folder may hold a fact that the vault never knew, and if that comes back the log forks, which a phone must take for a copy of its
vault. A new key by itself would only reach the generation's limit of 48 logs, which needs a guardian change.
