# Deleting an identity

**Decision:** a deletion is a wait like a compaction's, followed by a commit that leaves the roster without a device.
Whoever applies that commit keeps only the commits. This is the new rule R18.

## The problem

An identity could not be deleted. An owner could delete each key, but guardians kept the journal and their seats for good.
Deleting is also the worst thing that a thief could do, and the owner who means it will remove the app the same day.

## Options

These were argued, and only the chosen ones built.

| Question | Not this | This |
| --- | --- | --- |
| Where is the wait? | Each guardian holds back its yes, as for a recovery. A yes fits one epoch, so any rotation in 30 days would void it, and no device is told for sure. | Between two commits, with [the compaction's count](space-comes-back.md), which survives new guardians and lost data folders. |
| How long? | The roster's recovery wait, which is 0 by default. | 30 days. |
| Who proposes the end? | A device, as for a release. It may be gone. | Nobody. Every replica derives the proposal, as it does a recovery's. |
| What stays? | Nothing. A phone that was away could then never learn of the end, and would refill relays for good. | The commits, which are the only proof that it can check. |
| Who keeps that proof alive? | Relays. They may be wiped, and forget after 90 days. | The phones, which give it to the mailboxes in one week of each month. |

The journal drops its own rows as it applies the end, so relays and phones share that code, and a replica that is given the
commits first never takes the data at all. A phone that knows of the end asks for commits only. Otherwise a mailbox that is one
commit behind would send it the whole journal.

## Why it is safe

1. The end is an ordinary proposal on one prior state, so agreement is unchanged: it and a recovery cannot both win.
2. It is admitted only while a deletion stands, which follows from the chain alone. A cancellation, a removal or a recovery that
   commits first ends the deletion for every replica alike.
3. An honest guardian approves it only after 30 days, by the count whose [model](space-comes-back.md#the-model-check) shows
   that it never ends early.
4. No proposal follows the end, and a replica that has it stores no fact or statement.

A phone also notes the end in its vault. So a data folder that is put back shows nothing, and is emptied at the next wake.

## The model check

`journal/tests/models/deletion.rs` takes production replicas through every order of up to five commits that they admit, out of
deleting, cancelling, removing, recovering, rotating, releasing and ending: 910 states. In each, a replica that was away with a
fact gets the commits, and the first is offered that fact again. Both then hold the same. They hold the data unless the last commit
is the end, only a deletion that stands can end, and nothing is admitted afterwards. The check leaves out the vote and the
passing of time, which have models of their own.

## What went wrong on the way

- A cancellation was only a proposal, and a proposal dies with its epoch. A thief who is always online and rotates could have beaten
  it each time, and had the end approved while the owner's other phone slept. Compactions had the same hole. The device now also
  signs an objection, which stands until it is removed, and a removal cancels the deletion anyway.
- A removed phone revokes the seats in which it guards others. A deleted identity's phone looks removed, so it needed an exception.
- The hostile checker first held that a disk which says "deleted" never says otherwise. Seed 192 lost its data folder between the
  store's sync and the vault's, before its app had been told anything. The checker now demands that only of a phone that has shown it,
  or whose disk is unharmed.
