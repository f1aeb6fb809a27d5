# A crashed folder of an earlier release kept a closing that lacks a fact

Known bug K3, found by the model in `tests/agreement/upgrades.rs`. [later-rules-checked.md](../later-rules-checked.md#what-they-leave) has the history.

**Cause.** A closing in the last change of such a folder stood if the folder held all that the vault vouches for. But the folder may have fetched a fact after it signed the closing.

**Fix.** That closing now also has to name each such fact that may have existed in its epoch (`Vouched` in `node/upgrade/folders.rs`). Otherwise it goes, with its commit, and a peer brings the real ones.

**Why that is enough.** A fact's envelope names its data key. One under a later epoch's key was made after a quorum had closed, so this epoch's receipts cannot have acknowledged it.
The first try doubted those too, and so would have cost nearly every sound backup its commit.

**Tests.** The model now demands that every closing which leaves names the receipted fact, and refutes the old rule. It is abstract. `tests/formats/backups.rs` shows on real folders that a later save costs no commit,
and `a_closing_stands_only_if_it_names_each_vouched_fact_of_its_epoch` checks the rule itself.

**Cost.** A sound backup of 0.6.0 or 0.5.0 fetches its last commit again, if it got a save of that epoch only after closing it. If it had the last copy of that commit, a recovery that needs it does not end.
Nothing tells it from the crashed folder, and a stall is better than a lost save. Opening such a folder reads its runs once.
The stall's test is `known_issue_a_sound_folder_of_an_earlier_release_keeps_its_commit_after_a_late_fact`.
