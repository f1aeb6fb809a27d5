# Room that a thief cannot use

**Decision:** each generation has logs of its own, and each recovery has bytes of its own. What a
replica takes on a device's word is bounded such that it can also hold what all the others took.
Nothing is discarded, so R2, R9 and R10 are unchanged.

Since then, [bases retire logs](retiring-logs.md), so the shares below grow back after each recovery.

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
2. from a guardian or its own relay, for a closing or a quorum's receipts. That adds nothing to the union.

With 11 sources, nine guardians and two mailboxes, the union is at most 11 shares. [A model](journal-models.md)
checks that on the real terms. The old share of logs grew by 2 with each seat, and that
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

## A thief with a sender that lies

Step 2 trusts the sender. A liar can pour a thief's forks into the reserve, different ones for each
guardian, whose honest closings then name more than any replica can hold. The model finds it in one step.
If the liar fills all alike the recovery works, because the reserve leaves the last 16 branches. No choice
of numbers mends the rest: whatever room honest closings need, the liar can fill first, and an honest
holder that passes junk on looks just like it.

**A friend is shut out:** its facts use only the share, as a device's do. Whoever signed a closing holds
all that it names, so a take-over never needs a friend, and a friend's own share stays out of the union.
The price is that, with no relay, facts past the quota move only when guardians meet.

**A relay is not.** Guardians may have no inbound port, so a mailbox must be able to carry the reserve.

| Option | Why not |
| --- | --- |
| Only guardians use the reserve | A thief alone then blocks guardians that meet only through mailboxes, which is worse. |
| Relays fill one reserve, and guardians a second that holds nine of those | 99 shares: 28 GiB, and 7 logs for a generation. |
| Each sender has an account, and a closing names only its guardian's share and what it took over | Junk that an honest mailbox passes on fills the honest account. |
| Take a relay's run only once hashes prove that a closing names it | Unsound: see below. This file used to propose it. |
| The same, and the run must *end* at or below the named head | It shuts the liar out, but an honest relay may not have such a run. |

The proof fails because a run has one signature, on its last fact. A liar sends the named facts with a
tail that the thief signed, another for each guardian. The run cannot be cut, so the tail is stored and
the next closing names it. Five real journals were given only runs that contain a named head, after one
theft of 32 logs for each:

| Branches at one guardian, after commit | 1 | 2 | 3 |
| --- | --- | --- | --- |
| Runs that end at the head | 160 | 160 | 160 |
| Runs with a tail of one fact | 160 | 640 | 1,392, and no guardian can take over |

Refusing tails hands a thief alone the same weapon: it gives a guardian five facts, and the mailboxes
those five in a run of ten. An allowance for tails does not help, since the thief can use it up that way.
So a cure needs all of these, and none is built:

- The device's signature on each head that a closing names must travel with the closing. That is a new
  statement, which 0.2.0 cannot decode. The same goes for the heads of receipts that wait for their facts.
- Hashes prove only backward from the head, so a relay's runs wait on disk, apart from the journal and
  from other senders' runs, until the head arrives. A pull must resume there after a short wake.
- Up to a whole quota then moves into the journal, in steps that keep memory bounded.

A lying guardian could still stall the recovery's epoch, since it can name junk in its own closing, and a
thief can always make a second proposal eligible ([two-closings.md](two-closings.md)).

That experiment did not finish its second commit in two minutes at first. Each arriving run searched
every fork of its log for every awaited head. It now looks only in the branch that grew, and takes 5 s.

## What the argument had left out

- **Sources are counted over the whole theft.** A newcomer, or a guardian or mailbox that was wiped, has
  an empty share for the thief to fill. The model fails at the twelfth. A reserve of bytes could grow with
  each guardian change, but the logs cannot, and nobody can count wipes.
- **The shares of logs halve only at a replica that has caught up.** One that holds just the commits
  takes 64, 61, 58. If all 11 are like that, two thefts fit and a third does not.
- **A new device is no source.** If its base names facts that only a lost guardian could pass on, no other
  guardian with a full quota takes it, and it takes a second recovery
  (`a_base_above_facts_that_only_a_lost_guardian_could_pass_on_stops_no_second_recovery`). Trusting that
  device until its base arrives is unsound: whoever steals it later can show a new replica the chain up to
  the recovery, and hold the base back. The cure above would mend this too.
