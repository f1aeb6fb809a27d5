# Room that a thief cannot use

**Decision:** each generation has logs of its own, and each recovery has bytes of its own. What a
replica takes on a device's word is bounded such that it can also hold what all the others took.
Nothing is discarded, so R2, R9 and R10 are unchanged.

## The problem

The review argued that a thief with a hundred commits could use up the logs or the reserve. Each way
now has a test, in `src/journal/tests/thefts.rs` and `tests/node/bounds.rs`. On the old code:

| The thief | Result |
| --- | --- |
| Takes seat after seat, and gives each of 5 guardians and 2 relays different forks | After **41** commits no guardian can take over, so a recovery cannot even commit. |
| Writes large bases, which could use the whole reserve | The recovery's base is answered `full`. |
| Has one guardian sign a closing for a fact that never comes, and pour in forks | All 768 branches go with no commit at all. The base is answered `full`. |
| Only fills the quota | The recovery finishes, but **cannot even delete the junk**: holders take 9/8 of the quota, and a device deletes only below 17/16. |

The review had missed the last. Reading for this found two more. A device could use the reserve
whenever a quorum's receipts waited for any fork of its log. And the reserve of 11 quotas was less
than the 11 times 9/8 that nine holders and two relays can take.

## The argument

A closing names all that its guardian holds, and a take-over needs all that a quorum's closings name.
A thief can give each replica different facts, so a replica needs room for the *union*. An honest
replica takes a fact in one of two ways:

1. on a device's word, within a share;
2. from a holder or its own relay, for a closing or a quorum's receipts. That adds nothing to the union.

With 11 sources the union is at most 11 shares. The old share of logs grew by 2 with each seat, and that
of bytes by a base with each epoch, and a thief gets both unasked. Now a share grows only with a new
generation, which takes a quorum's yes:

| | Share | Who can use it |
| --- | --- | --- |
| Logs | A 22nd of the branches that other generations have left: 64 at first | The generation's devices |
| Bases | 768 KiB, the largest base | The devices since the last recovery |
| Saves past the quota | 3/8 of the quota, given back as compactions free bodies | The same, if there has been one |

So the worst theft leaves half of the logs, and the shares run 64, 32, 16, 8, 4, 2. With five guardians
it leaves 68%. Devices stop at three quarters of a share, so that holders take the logs that eight
devices start at once. The reserve of bytes is 11 times the sum of the shares so far.

A quota under 768 KiB scales the room for bases down, or a relay with a tiny quota would have a large
reserve. Scaling it all the way to the quota was wrong: 9 of the first 500 simulated runs with a liar
had a recovery that never ended, because its base outweighed the quota. It now always fits every branch.

## Options

| Option | Why not |
| --- | --- |
| Keep the last few logs for a recovery's seat | The first guess. The first test fails long before the base, at the take-over. |
| Guardians limit the seats that they approve unasked | One seat with a different fork for each replica already costs 352 branches. |
| Count only branches with no settled fact | It would keep 380 seats between guardian changes. But a thief gets junk settled at will, and to a new replica every branch is unsettled. |
| Let a recovery discard what no closing names | Honest closings name the junk. |
| Move the branches that a base covers out of the summary | The only way to a life without a limit. Every cut, index row and summary counts branches by position. |

The price is that a generation has 24 to 48 device seats, where the whole life had 380 and now has about
700. The refusal says to deal again. The life of 1,408 branches is the most for which a base with seven
closings fits in a run. It needed two more changes: a summary kept each branch's ancestors, which grows
with their square, and a base named each closing's head of a branch where the last would do.

At first a guardian change gave no new logs to devices that had used them up by losing data folders:
they keep their seats, so their logs filled the next share too. Now two of each share are kept for
seats that are newer than the change, so a deal and then a new key always help.

## One more, from the bound on commits

Guardians stop a thief's rotations at half of `chain_bytes_max`. But a new device takes every commit
before any fact, and keeps a row of 159 bytes for each head of 38 that it lacks. With 47 logs that was
more than the other half, so the recovery stopped partway along the chain, with no altered software
(`a_recovery_gets_through_commits_whose_closings_name_many_logs`). A phone now leaves those rows out of
that bound. They still count toward its total.

## What is left: a thief with a lying holder or relay

Step 2 trusts the sender. A liar can pour a thief's forks into the reserve, different ones for each
guardian, whose honest closings then name more than any replica can hold. That was reproduced on the new
code, by giving each replica of the lying guardian's test its own forks. If it fills all alike the
recovery now works, because the reserve leaves the last 16 branches. No choice of numbers mends the rest:
whatever room honest closings need, the liar can fill first, and an honest holder that passes junk on
looks just like it. A cure needs both of these:

- A closing names only what its guardian has vouched for, within its share, so that junk is not passed
  on. That changes R9 and R10, and needs a model of take-over, which the model check lacks.
- The reserve takes a run only with proof that a closing names it, on the account of that closing's
  author. Hashes prove that only backward from the head, so it needs a second pass in the transfer.

That would shut out a lying relay or friend. A lying guardian could still stall the recovery's epoch,
since a thief can always make a second proposal eligible ([two-closings.md](two-closings.md)).
