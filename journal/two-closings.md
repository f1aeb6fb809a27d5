# One liar does not stop a journal

**Decision:** a guardian that closes one epoch for two proposals counts as failed. A replica stops
only when quorums have closed one epoch for two proposals. This changes R9.

## The problem

Two closings from a current guardian stopped a replica for good. So any one guardian could end an
identity with two signatures. And "current" is what the replica knows: in
`a_replaced_guardian_cannot_stop_a_replica_that_is_far_behind`, a guardian that had been replaced
stopped a replica, which then refused the very commit that replaced it.

## What stopping bought

Nothing against a liar who wants two commits: it shows each side one closing, and they meet only when
both commits exist. A stop on the second commit catches that case too.

## Options

| Option | Why not |
| --- | --- |
| Stop, but still take commits | The guardians stop too, so nobody makes the commit that replaces the liar. |
| Refuse commits that include the liar's closing | Replicas that took the commit before they saw the proof could never agree with the rest. |
| Discount the liar's receipts | Settled facts would become unsettled. |
| **Treat its votes and closings in that epoch as not delivered** | Chosen. `status` and `health` show it as `lied`. |

## The argument

The model check lets a guardian step on any subset of the closings, and on any earlier vote of each
other guardian, even one older than it has used before. Leaving out a liar is one such view, so the
runs with one and two liars already cover it, and progress is checked with two guardians silent.
Where closings differ, a guardian follows the proposal that has the most, which is also such a view.
With two eligible proposals that takes [a model of its own](rule-changes-checked.md).

A wrong guess: that the stop could simply be deleted. A replica kept two closings of each guardian,
which had been enough to stop it. Now a liar could spend those two on nonsense, and its real closings
would be refused: the second commit would go unseen, and a take-over could lack its quorum. So a further
closing is kept if it is in a commit, or if another guardian has closed for the same proposal.

## What has no way on

- **Two commits.** Each may have seated a different owner, and saves may be acknowledged on both sides.
  Any rule that picks one takes back what the other showed. Devices can read and export everything
  (`two_commits_stop_the_journal_and_its_devices_still_read_everything`). A recovery that is not done by then
  never is, because no quorum can acknowledge its base.
- **Honest closings split 2 to 2** between two eligible proposals. The liar can complete either, or
  both, and honest guardians never close twice. With 3 of 5 no protocol avoids this.
