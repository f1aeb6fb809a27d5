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

**The rest of the stripped fork (L3).** A replica that was still fetching the released side could be given the stripped rival first, and a guardian then
vouched for it. Hashes prove only backward from the head, so it cannot tell as the facts arrive. Two rules in `journal/compaction/stripped.rs` cure that:

- A guardian gives no receipt or closing while it holds a fact without a body that is neither settled nor below a release's head. So the first quorum
  that settles a fact has its body.
- Once the head has come, a fact without a body that no release names is found out. A phone notes its hash, refuses it without its body from then on, and
  makes the journal again, which parks what descends from it. A relay forgets the mailbox.

The tests are `a_guardian_vouches_for_no_stripped_rival_and_fetches_its_body`, `a_rival_without_its_body_is_found_out_once_the_releases_head_has_come`
and `both_sides_of_a_fork_may_lack_their_bodies_if_each_has_its_release`. The second replaces the expected failure, which asked that the body be filled in
in place. That was given up: no peer offers a fact that a replica names as held, and a thief's fork may have no body anywhere.
It costs one repair for each stripped run. A guardian that refetches a compacted journal gives its receipts only once it has the releases' heads, which it fetches even on a
metered link. It adds a table of rows.

**Given up.** Waiting for a base before freeing such chunks: a device that had not heard of the removal can still make the value settle.
