# What a crash kept from the vault came back with its data folder

Cases: unsaid-closing-makes-second-commit, unsaid-key-shares-replace-real-ones, unsaid-genesis-loses-later-saves, found by the tester of
rival commits (a model). lost-genesis-traps-phone, found by the tester of upgrades, restores and moves (a model). The suspicions L4 and L6.

**How it showed.** A phone was killed between its store's sync and its vault's. It went on from another folder, and later the crashed one
was put back. Its closing then made a second commit, its key shares displaced the real ones, or its genesis made every later save unrecoverable.
And a folder that was lost just after `found` took the only genesis with it.

**Cause.** The phone judged by version numbers. A backup that matches the vault shows no sign of the crash, so the phone used the same numbers
again. Key shares have no version, and a genesis was always kept.

**Fix (R13).** A folder that is behind the vault gives up, before anything leaves:

- every statement that its last change signed, and each commit that holds one. The store's copy of that change now notes the versions before it;
- its own votes, closings and key shares beyond its last commit, whatever their versions;
- a genesis other than the vault's, with the keys and the saves under it. The draft's saves stay.

The vault's vote and its last 16 closings are exempt. The first fix knew only the last closing, and so dropped a sound
commit (old-backup-drops-last-commit, found by the tester of disks and repairs, a model). The journal is then made again as after damage, in steps and with its keys (L6).
The vault keeps the genesis until a quorum has answered it.

**Argument.** The store commits a change only after the one before it has reached the vault, or after an opening that applied this rule. So
all but a folder's last change were recorded. L4 needs no restore, but gives the same folders in the same order. A commit always holds other
guardians' closings, so its proposal has truly won, and only this phone's closing in it can be wrong. The model `tests/agreement/folders.rs`
lets any folder that ever existed come back at any opening, with a crash in any change or opening. Only recorded words leave, and none of an
earlier change is given up. With the old rule it finds the bug. The agreement's model assumes just that of a guardian, so the two compose.

**Tests.** `tests/node/unsaid.rs`.

**Cost.** A restore makes again the journals in which the backup's last change signed something, and fetches those statements again. A folder
from 0.6.0 or 0.5.0 does not say what its last change signed, so up to 8 statements go, back to its last closing. The vault is about 2 KB larger from `found` until
three guardians have woken.

**A guardian that is upgraded amid an agreement** (upgrade-amid-agreement-drops-commit, found by the tester of backups and upgrades, a model). Its vault
knows only its last closing, so it doubted the one before, and deleted the last copy of that commit from a backup. A folder of an earlier release now keeps
its closings of earlier epochs than the vault's, if it holds every fact that the vault vouches for. The commit's proposal has
truly won, so no rival can come of it. Such a closing can still be an unsaid one, whose heads lack a fact that the guardian went on to receipt. But the folder
would have had to fetch that fact in the very change that crashed, and the vault's later closing covers it. [The model of upgrades](../later-rules-checked.md) checks this.
`tests/formats/backups.rs` shows a folder that keeps the commit, and one that does not.

At first a folder under repair was trusted whatever it lacked, and that model showed it to keep a closing without a receipted fact. Its parked rows are now searched for
those facts (`a_backup_that_is_damaged_too_is_judged_by_the_same_facts`). That costs one more pass over them, and the commit goes if the damage hit one of those very facts.

**Left open from 0.5.0** (old-vault-lacks-its-proposal). That guardian now keeps its commit and facts, but the recovery still waits. A vault of 0.5.0 holds only the hash of
the proposal that it closed for, and the backup is older than the proposal. With the device, two guardians and the relays gone, nobody can finish that commit. Nor may the
guardian help a rival: the two lost guardians may have closed too, and there would then be two commits.
The proposal cannot be guessed from its hash, since it has a random nonce of 64 bits. So take two histories. In one it was a rotation that never committed. In the other it was a guardian change, which
the two silent guardians closed too, and whose new guardians go on out of reach. The three who are left hold the same in both, but for the bytes of one hash.

**Given up.** Telling exactly whether a change reached the vault: that takes a list of all openings, or a third sync for each change.

**A folder whose copy of its last change is damaged** cannot say what that signed, so an unsaid receipt could leave (found by reading). Such a folder now gives up all its own receipts
(`a_receipt_stays_in_though_the_folders_copy_of_its_last_change_is_damaged`). That is less than a lost folder gives up, which the model covers. It costs that guardian a rebuild of each journal,
and a wake before it shows a view. Its other statements stay: none of them settles a fact or decides a commit.

**Phones that 0.6.0 has run on a second genesis** drop it at the upgrade, and save again under the right key each value that nobody has written since
(`saves_under_a_second_genesis_are_made_again_under_the_right_key`). The originals stay, and are reported as facts that no key opens. A recovery that
unsaid key shares have already stopped is [mended since 0.9.0](displaced-key-shares-stayed.md).
