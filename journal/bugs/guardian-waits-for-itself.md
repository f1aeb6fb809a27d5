# A recovery waited for good on something that one guardian had dropped, or kept back

Cases: k1-spent-yes-overtakes-commit (known bug K1, hostile seed 70058798), own-closing-stays-in-vault and guardian-waits-for-own-receipt, and the suspicion L5.
Found by the hostile simulator and by the tester of rival commits (a model).

**How it showed.** "3 of 3 guardians have approved" for good, with three live guardians that held every fact.

**Causes and fixes.**

| Cause | Fix |
| --- | --- |
| A guardian that saw a recovery's commit dropped its yes. That stance overtook the commit and replaced the one that made the recovery eligible. If the commit was then lost, one guardian had closed, and the others could not follow it. | The stance keeps the yes to the request that began the generation (R12). |
| A guardian that was behind kept its closing in its vault until it had the commit, which needed that closing. | It puts its vote, closings and grounds back as soon as the store takes them (R14). They were signed already. |
| It dropped the grounds when it saw the commit. If it then lost its data folder, and the other two closers died, nobody knew the proposal. | It keeps them until more than n − t others have closed, or the next epoch has ended (R13). |
| It gave no receipt until the view that it had shown was settled again, which needed its own receipt. | It does its duties once it holds the commits and all that it vouched for. Only its view waits for more (R14). |
| The vault kept only the last closing (L5). | It also keeps up to 4 earlier ones, while the closings inside their commits name facts that it lacks. Signing one again would be unsafe: with more heads it could acknowledge a fact that the commit's closings do not name. |

**Argument.** None of these signs anything that 0.6.0 would not have signed. The kept yes was given, and counts only on a replica that is still in that generation, where it always did.
One spent yes is enough: a later generation needs a quorum that took this one over, so any quorum has a guardian with its commit. What binds a guardian is the chain that it acted
on and the heads that it vouched for. The view that it showed binds only its next view.

**Model.** `tests/agreement/stances.rs` lets a stance overtake a commit, and then loses any two guardians, the mailboxes and one more data folder. It holds, and fails without any one of the first three fixes.

**Tests.** `tests/node/closings.rs`, and `replicas_hold_the_same_after_storms_that_wipe_both_a_device_and_a_guardian`.

**Cost.** About 300 bytes in each guardian's vault and stance after a recovery, and one of its 16 places for requests. The grounds, about 4 KB, stay in the vault until the fourth guardian has closed.
Vault contents 4 has a field for the earlier closings.

**Homes that are stuck already.** The second and fourth cause end at the next wake. After the first, the live guardians still list the old request. Once a quorum says yes to it, it commits, and a new recovery can follow.

**Given up.** A stance that names its generation and is answered `NeedsCommits`: the bad copy can come from a replica that has the commit, and loses it later.
Freeing a guardian that vouched for a fact which is now nowhere: it cannot know that the two lost guardians did not hold it too, so it still needs a new seat.

**Two tests changed.** `a_guardian_put_back_from_a_copy_never_helps_a_rival` and the CLI's `an_older_data_folder_catches_up` expected that nothing commits while only the put-back guardian knows of the first recovery. With its own vault it now leads the others
to that commit, so they expect the rival to be refused. With a stale vault they expect what they did.
