# What a device could not see was called garbage

Cases: slow-fetch-compacts-live-value, late-value-settles-without-chunks, compaction-destroys-orphan, and the compaction in
wrong-keys-then-compaction. Found by the tester of months and years (a model). The stripped fork was a suspicion of the review (a model).

**How it showed.** Ninety days after a device was removed, every replica dropped the first chunks of one of its large values. The value was
acknowledged, or settled later, or was an orphan that its phone still had. `export` then stopped at that key.

**Cause.** The survey took a removed device's chunks for junk if *this* index had no value for them. The check of another device's
compaction asked only whether it named something known to be needed, and its verdict stood for good.

**Fix.** Only a write that a settled write has replaced may go, with its chunks. That set only grows, so no later fact can make a check wrong.

- A compaction passes only if each position that it names is replaced or released already, on the branch below its head.
- The device that proposes a release checks again. A verdict of 0.6.0 decodes as `Check::Old`, and the check is repeated.
- `export` and `export-stale` name a value that is gone, write the rest, and exit with 1. `import` saves such a file again.
- A release names positions, so a relay could strip the body from the other side of a fork. A fact that is new to a replica is below
  no head that it holds. So in a forked log it takes a fact without a body only while it lacks the head of a release that names that position.

**Tests.** `chunks_whose_value_comes_long_after_their_devices_removal_are_still_there`,
`a_compaction_that_passed_the_check_of_an_earlier_version_is_checked_again`, `only_the_released_side_of_a_fork_may_lack_its_body`,
`a_value_that_is_gone_is_named_and_the_rest_is_written`. The first replaces `chunks_without_a_value_go_if_they_are_the_devices_own_or_a_removed_ones`,
which demanded the bug.

**Cost.** Chunks whose value never comes are never freed: at most one value for each lost device, and what 0.5.0's interrupted saves left.
A release takes one more reading of the index.

**Left open.** A replica that is still fetching the released side can be given the stripped rival first. That takes a bad relay, a forked log and a guardian that is catching up, all at once.
Hashes prove only backward from the head, so it cannot tell as the facts arrive, and a branch cannot be taken out again. The test is
`known_issue_a_replica_that_lacks_a_releases_head_takes_its_rival_without_a_body`.

**Given up.** Waiting for a base before freeing such chunks: a device that had not heard of the removal can still make the value settle.
