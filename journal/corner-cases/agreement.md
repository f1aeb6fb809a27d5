# Agreeing on a change

The corner cases and tests of [agreement.md](../../docs/protocol/agreement.md), which has the main rules.

## R6. Approve

**Rule.** A guardian may approve several proposals. [A revoked seat's approval](keys.md#a-guardians-stolen-phone) starts nothing.

| Proposal | A guardian approves it |
| --- | --- |
| A **rotation**, which only renews the data key, or a change of devices | By itself, if a current device proposed it. A new device must have signed its consent, and must not be [barred](#removing-a-phone-that-has-no-seat). |
| A compaction that waits 90 days (R17) | By itself |
| A recovery | Only with a yes |
| A guardian change, a compaction that waits 30 days, or a deletion (R18) | Only with a yes, which fits that one proposal and no later copy of it |
| The last step of a compaction or deletion, if it lacks the devices' consent (R17) | Only with a yes that is given after the wait |

A guardian gives at most 16 approvals in an epoch. After the first 8, it approves by itself only the rotation, change of devices or cancel that has the most approvals. So guardians
that have approved different proposals still meet on one.

**Tests.** `liars_can_neither_lead_nor_block_the_only_eligible_proposal` and `a_yes_fits_no_other_deal_or_compaction_and_no_later_state`.

## R7. Vote

**Tests.** `every_state_of_3_of_5_in_four_ballots` and `an_accept_that_does_not_raise_the_promise_allows_two_decisions`.

## R8. Step

**Tests.** The models in `tests/agreement/main.rs` and `wakes.rs`, and the simulator's `one_commit` checker.

## R9. Close

**Rule.** A guardian that learns which proposal won, however late, signs one **closing** for the epoch. The closing has two parts:

- The guardian's share of a threshold signature on the identity, the prior state and the proposal.
- The heads of the current devices' facts that it holds, and of the facts that it took over (R10). [Around a removal](#closing-after-a-removal) it names less.

Any quorum's closings combine into the commit, and a replica applies a commit only together with them. After its closing, a guardian gives its receipts
in the next epoch. They count once the commit exists.

**Tests.** The models in `src/journal/tests/models/survival/` and `tests/agreement/closings.rs`.

### Closing after a removal

A guardian may close long after the commit, and a thief may have written meanwhile. Two rules keep those writes out of its closing.

1. Once a guardian holds any closing for a removal or recovery, the commit may exist. It then vouches for no further fact of the devices that leave, in a receipt or in its closing.
   Until the next epoch, the same goes for facts that descend from those.
2. A guardian that holds the commit also leaves out those facts of the removed devices that the commit's closings rule out, even if it has given a receipt for them. No quorum can have vouched for those.

A head in the commit may be lost, so that nobody can see what is below it. Each guardian that closes for a removal therefore also states its **trails**: the hashes of the unsettled facts below its heads, up to 2,816.
Without a trail, every earlier position of that log counts as possibly below the head.

**Example.** Di closes with Ann's photo, which only she has, and is lost. Ed has not heard of the commit, and gives a receipt for a thief's fork of that log. Di's trail does not have the fork, so Ed's closing leaves it out.

**Tests.** The last model in `src/journal/tests/models/bases.rs`, and `tests/node/agreement/closings.rs`.

### The proposals that lose

Every other proposal on that prior state is refused, and the refusal names the winner.

- If the loser is still a device and the generation is the same, it proposes again on the new state. It asks again for any yeses.
- A device proposes a removal before its other operations, and proposes it again even in a new generation.
- A device may have been offline when its owner asked for a change. So it refuses a guardian change if another device's has been committed since she asked.

### Removing a phone that has no seat

**Invariant.** Once a phone's removal is done, no addition that was asked for before then gives it a seat.

Another device may have queued that phone's addition, and be asleep. So every removal ends in a commit. If the phone has no seat, the device proposes a **bar**:
a rotation whose nonce is a hash of the phone. If an addition wins first, the device proposes the removal of that seat instead.

- A device refuses an addition if another device's bar or removal of that phone has been committed since the call. Its own removal refuses only the additions that were asked for before it.
- A guardian approves no addition of a phone while a bar against it is proposed.
- Releases up to 0.9.0 do not look for bars, which an addition's nonce shows. So guardians approve none of their additions of a phone that has ever been barred.

A device of 0.9.0 names such a phone in a letter and refuses the removal. Later releases heed that letter, and send it with each bar.

**Example.** Ann's laptop queues the addition of a tablet, and is shut. The tablet is stolen, and she removes it on her phone. The guardians commit a bar, so the laptop refuses its addition when it wakes.
If the tablet turns up, she can add it again.

**Tests.** The model `tests/agreement/bars.rs`, and `tests/node/removals.rs`.

### A guardian that closes twice

A guardian that closes one epoch for two proposals has lied. Replicas ignore its votes and closings in that epoch, and the owner is told to replace it.

If two whole quorums have closed one epoch for different proposals, a replica **halts** the journal and reports that. It sends those closings to anyone who asks.
So a server that looks up keys learns of the halt, and so does a device that only the other commit has seated.

## R10. Take over

**Rule.** A guardian closes an epoch only after it has **taken it over**. It must hold the commit that began the epoch, and all the facts that a quorum's closings of the epoch before name.

It tries the closings inside the commit first, and those count even if a lying guardian has since signed a second one. If it cannot get their facts, it uses closings that other guardians signed later.
After a device's removal, such a late closing may name a thief's write. So the guardian then keeps to the commit's own closings for as long as a peer has their facts.

**Tests.** `closing_without_a_take_over_loses_a_fact`, the models in `tests/agreement/epochs/`, and `tests/node/agreement/leavers.rs`.

### A guardian change

1. Each **newcomer**, and at least a quorum of the new guardians, checks its [share](../../docs/protocol/keys.md) and copies the journal. Only then can the change become eligible.
   Guardians approve it only once the others have checked their shares too, or [a week has passed](keys.md#a-deal-waits-for-every-guardian).
2. It is committed like any other proposal.
3. It is done when a quorum of the new guardians say that they have taken over, and that they hold a quorum of its [handovers](keys.md#wraps-and-handovers).

The old guardians who leave, the **leavers**, keep full access until all the new ones have taken over. They keep the facts and their keys until then, or until a quorum of the new ones
has held the facts for 30 days. That holds even if they have resigned or become friends. They keep the commits for good.
A guardian that has resigned keeps everything until it is replaced, unless its person tells it to drop its copy.

A seat has **failed** if it is revoked, has dropped its copy, or has said that it is lost. Its take-over then completes no change and frees no leaver, so leavers keep the facts while fewer than a quorum of the
others have them. They fetch once more before they let go. A failed seat's check in step 1 counts only if a guardian has accepted the change already, since that one may have won.
So if Gus confirms his new seat and is then put back from a backup, the guardians do not vote for the change, even while Ann's phone sleeps.

The proposer gives a change up in these cases:

- A newcomer resigns, is revoked, or says that it has lost its seat (R15). A phone says the last of any proposed seat whose key it lacks. One that has resigned and left looks for such a change for 60 days.
- A guardian who stays says that its new share does not open. Guardians then approve the change no more, unless one of them has accepted it.
- A newcomer has kept it waiting for 30 days, or for 7 while another operation waits.

Nobody can withdraw a proposal, since it may have won. So the proposer proposes a rotation on the same prior state, and reports the change as refused once something else has won.
It does the same when the owner cancels any guardian change. That ends the newcomers' access.

## R11. Remove

**Rule.** After a commit that removes devices, a current device signs a **base**. That is a fact which carries a quorum of the commit's closings, and has the heads that they name as its ancestors.
Replicas refuse a base that lacks any of those heads. A base need not name the facts of devices that left earlier, if it descends from the base for that removal.

A removed device's other writes settle only as ancestors of a base, since [no save descends from them](saving.md#r1-logs).

A base also **retires** the logs of the devices that had left by then. Their facts stay, but whoever names the base need not name those logs.
So after a recovery from two lost phones, a closing names the new phone's two logs and not all six.

**Tests.** The model `src/journal/tests/models/bases.rs`, and `tests/node/agreement/bases.rs`.

One of the commit's closings may name a fact that has been lost since, together with its guardian. The base then also carries closings that other guardians signed later.
For each log of the removed devices, the base must descend from the heads in some quorum of those closings. That may be another quorum for each log. So a late closing stands in only for the log with the lost fact.

### A leaving device gets no facts

**Invariant.** While a device is leaving, no replica gives it a save that its remover made after asking.

**Rule.** A device is **leaving** while another proposes its removal, and it does not propose that one's. Relays and phones send it commits and statements, and take its saves, but send it no facts.
So its `sync` reports facts as missing.

The proposal travels ahead of later saves. While a replica holds a proposed removal, it sends facts only after a comparison, behind the commits and that proposal.
A device whose next removal is still queued sends none at all. It proposes that removal as soon as it has fetched.
After the commit, a save whose key the removed device has still goes only after a comparison, since a mailbox may have missed both.

**Example.** Ann removes her stolen tablet and changes her password. The tablet goes on syncing, but never gets the password. Her save is acknowledged after as many guardians' wakes as any other.

This stops a stolen device that only syncs. It gets facts again in these cases:

- The thief removes the remover in turn. That same rule gives the owner her facts back if he strikes first.
- Another proposal wins the epoch. The removal then holds again from the remover's next wake.
- The removal is not proposed yet, because it is queued behind that of another device, or its remover has [no place left](../../docs/limits.md#fixed) for a proposal in this epoch.
- A relay or phone of 0.9.0 has the save.

**Tests.** The model `tests/agreement/leaving.rs`, and `tests/node/removals/leaving.rs`.

### An honest phone that loses its seat

If the last save of a log is lost, earlier ones that come back after the old seat's end may be a thief's, and are orphans.

| The phone | What happens to its pending saves |
| --- | --- |
| Runs `replace-key`, which removes its seat and gives it a new one | The new seat's base descends from them, unless another device has removed the phone or given it a seat since. |
| Accepts a new seat before it hears that its old one was removed | It saves again what it wrote after its last acceptance. |
| Was seated while its own request to recover was open, and that recovery ends the seat | It saves again what it wrote after it last asked to recover. |

In the last two cases, it saves a value again only if that write descends from all other writes of its key. What it wrote before the acceptance or the request may be a thief's, and stays an orphan.

## R12. Recover

**Rule.**

1. A guardian gives the owner a **recovery link**, which names the identity and its generation.
2. Her new device signs a **request** for that generation. She sends it to each guardian, and they compare a short code by voice.
3. Each guardian puts the request and its answer in its **stance**, a statement of bounded size. The owner's devices see it there, and can **object**, which shows the guardians a warning.
4. In each epoch of that generation, anyone can derive the proposal from the request and the prior state. So the new device need not be online, and the yeses stay good.
5. The commit removes all the old devices, and begins a new generation. That voids all requests, and no phone files one again by itself.

A guardian that knows of an eligible proposal gives no more approvals by itself in that epoch. If that proposal is a recovery, it approves nothing more from the old devices.

A stance keeps its yes to the request that began the generation. So if every copy of that commit is lost, guardians who never had it can make it again.

The recovery is done once the new device has the keys, its base is acknowledged, and it is [complete](../../docs/protocol/completeness.md). Until then reads answer "recovering", with the progress.
Only a read that asks for the scope `Restored` answers sooner, once [all the data is there](completeness.md#reading-before-a-recovery-is-done).

A guardian that the base needs may say that its disk is full. If the journal is within its quota, the recovery is then done without the base's acknowledgement. New saves stay pending until a quorum has room.
Until then, the scope `Settled` is refused for each key with a pending write from before the recovery, and for listings, since that write may have been acknowledged.

**Tests.** `of_two_recoveries_that_split_three_guardians_exactly_one_wins`, `a_thief_who_removes_the_others_rotates_and_fills_the_quota_cannot_stop_a_recovery`,
the model `tests/agreement/stances.rs`, and the transcript `a_recovery`.

### The waiting period

If the roster sets a waiting period, each guardian holds back its yes for that long, and can withdraw it meanwhile. That is the owner's time to object.

**Rule.** A guardian counts only time that a mailbox of the home, or one of the owner's devices, attests. That is the time between two [comparisons](sync.md#one-comparison) at which the peer held the request. A mailbox must also:

- have [the same generation](sync.md#a-mailbox-that-has-gone-back) at both, and be [current](sync.md#a-mailbox-that-is-out-of-date). A service begins a generation whenever it may have been down.
- have answered each time that the guardian tried it in between, in that wake and within 30 s. The guardian stores each try before it makes it, so a wake that is killed counts as unanswered.

All other time is lost. Once two whole waits are lost, the yes lapses, and the guardian's person is asked again and told that the owner may never have seen the request.
After that second yes the wait runs once more, and all time counts. So bad relays block no recovery, and silence allows none.
A yes becomes final only in a wake, and a guardian that loses its data folder begins again.

**Example.** Ann's wait is two days, and Bob wakes daily. If one of her two relays is down, his yes counts after two days. If both restart on the first day, it counts after three.
If both stay down, and Bob reaches only other guardians, he is asked again after four days.

**Tests.** `tests/node/consent/waiting_period.rs`, and the model `src/node/env/stance_holders/model.rs`.
