# An operation says whom it waits for

**Decision:** `waits_for` reads the poll, the proofs and the consents, and gives a list of holdups. No rule rests on it, and nothing new is sent.

## The problem

A guardian change with all five yeses said "5 of 3 needed" for days. It was waiting for a newcomer's copy, and nothing said so.

## Choices

| Question | Choice |
| --- | --- |
| One entry for each person, or for each step? | For each step, with `needed`. "Any one of Cy, Di and Ed" cannot be said person by person. |
| Its own copy of the rules? | It shares the functions that decide about seal keys, shares and withdrawals, so those deadlines are the real ones. |
| A deletion is done when its wait begins | It keeps the holdups of that wait. With no id, the waits that other devices began are listed too. |
| When does the guardians' week for a share end? | Each counts from when it first saw the proposal, and tells nobody. The device notes when it proposed, in one row, which gives the earliest time. A recovery's waiting period is shown likewise. |

## What it cannot say

- Guardians pass no yes to a change on until all who stay have confirmed their shares, and never a no. So a guardian who has declined looks like one who has not answered.
- A yes that the waiting period holds back looks like a request that was only handed over.
- A recovering phone is not shown the objections to its request.
- A phone that may know an older roster than it once showed names nobody.

The test wakes just as many of the named people as are needed, picked at random, and fails if that changes nothing. It found no step that named the wrong people.
It never met the step `Keys`, since guardians send their key shares with their closings.
