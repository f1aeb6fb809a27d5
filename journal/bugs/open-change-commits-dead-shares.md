# A guardian change won though guardians knew that their shares were dead

Case open-change-commits-dead-shares, found by the tester of upgrades (a model).

**How it showed.** Under 0.6.0, two metered guardians dropped the seal keys of a change that waited for its yeses. After the upgrade it was committed, and the loss of two other guardians then lost everything.

**Cause.** A change needs no word from the guardians who stay, beyond a quorum. One whose share did not open only kept silent.

**Fix.** It says `Unready`, as a newcomer does. Guardians who hear that give the change no further approval, unless one of them has accepted it. Its proposer rotates in its place, and
refuses it, naming that guardian. A revoked seat gets no share on purpose, so its word does not count. Nor does a word on another proposal, which a thief could provoke.

**Argument.** Eligibility and voting are unchanged. A guardian may hold back its approval at any time, and a device may propose a rotation at any time, so the models of R6 to R10 cover both.

**Test.** `a_deal_whose_share_a_staying_guardian_cannot_open_is_refused_and_can_be_made_again`.

**Cost.** The owner must make the change again. A guardian who stays can stop each change that keeps it, but none that removes it.

**Left.** A quorum could approve before it had heard that guardian (unready-on-other-relay-is-missed). Guardians now [wait a week for its word](../deals-wait-for-everyone.md).
The change still wins if the word takes longer, or if a quorum had approved before the upgrade
(`known_issue_a_deal_with_a_dead_share_is_refused_though_its_guardian_sleeps_for_over_a_week`). `status` then shows `bad_share` until the next deal.

## Narrowed in 0.9.0

A guardian that holds a proposed deal as it is upgraded from 0.6.0 or 0.5.0 never passes anyone over for that deal. Its proposer gives it up after 30 days, or 7 if another operation waits, and names the sleeper
(`a_deal_that_was_open_at_the_upgrade_passes_nobody_over_and_is_given_up`). That costs a save nothing.

It still wins if a quorum had approved it, or first sees it after the upgrade, since a proposal does not say which release made it. Passing nobody over in any deal would cure the second,
but [costs more than it gains](deal-opens-to-old-vaults.md#passing-nobody-over).
