# Tails, and the bypass round them

**Decision:** past its share, a phone takes only a few tails. If a mailbox has a named fact only with one, it asks the guardians for their own runs, and passes those on under their signatures. Such a run is a **bypass**.

A **tail** is the part of a run that goes on past a proven fact. It has the only signature, so a phone takes both or neither.
[Proofs](a-share-and-a-proof.md) let tails in. A thief could sign each fact of a named fork with junk behind it, and a bad relay could fill each guardian's reserve with that.

## The rule (R16)

1. Past its share, a phone takes a mailbox's run only if its last fact is proven, or into its room for tails while it is catching up or closings wait.
2. With each question it then says which heads it has proven (`Named`). The mailbox sends what is below those first, and joins no run past them.
3. In each branch, one stored run at most crosses that line. The mailbox notes those stretches, and tells its members (`BypassesWanted`).
4. A guardian that holds one replies with its own runs, each under its seat's signature (`Bypass`). The mailbox keeps them for that phone, until it has them or the next commit comes.
5. The phone takes a bypass as that guardian's gift. It still checks the device's signature.

In a cell, the phone's relay tells its twins what is wanted, and they pass on the bypasses that they get. No round waits for either, and the phone's next question makes up for a loss.
The first build left that out, since phones pick a site at random. But phones that stay online stay at their sites, and the test with a cell never ended.

**Nothing else takes the room.** All that a phone takes past its share ends with a fact that a guardian holds, and so do a guardian's own tails. So n guardians hold n shares at most, which is the earlier argument without its exception.

**What closings name arrives.** A live guardian holds each fact that its closing names, in some run. The mailbox needs nothing but that run, and need not have room for it as facts.
The stretches go ancestors first, so what a mailbox keeps for a phone can always be used. It stops asking at 32 MiB for each phone, so a thief's devices take no guardian's turn.

**A lost guardian.** Only the mailbox may have a named fact, and only with a tail. Guardians then take over from the closings of those that are left, as after a wipe.
But the new phone may have taken that tail within its share, and signed a base above it. It gets `BypassesWanted` too, and signs the second base that it already signs when a peer has no room.
The first base stays on the mailbox, and no guardian can take it. That failed all their wakes in the first build, so it now counts as an orphan does.

## A phone that is catching up

A guardian that has lost its data folder may be the only one that held a fact without its tail, so [nobody could sign the bypass](bugs/wiped-guardian-cannot-refetch-tailed-fact.md).
While it is behind (R14), a phone therefore also takes a run that only begins with a proven fact. Such tails have a room of 2.25 quotas, a quarter of the largest share, and there are 64 at most.
The count matters as much as the bytes: a tail of 128 bytes can cost a branch, and a bad relay can put one behind each fact.

A guardian passes these tails on, so they add to the n shares. A wipe already gave the thief a fresh share on that guardian, beside what its vault remembers, and a fresh 64 branches. It now gives him a quarter more bytes and 64 more branches.
A bad relay that uses up the room leaves that guardian as it was before this rule.

The model wipes the guardian once the mailbox has its facts. In every case it gets them all back, with no junk but tails, and the other phone then gets them through its bypasses. With no room it fails.

| Option, not taken | Verdict |
| --- | --- |
| Mailboxes ask for bypasses when a closing or receipt comes, and keep them past the commit | A guardian can be wiped between the two, or before any mailbox has heard from it. Kept bypasses would also outlive the seats that signed them and the bodies that a commit lets go. It has no room that a bad relay could use up, so it may be worth adding. |
| One tail for each head that the vault remembers | It needs no counter, but misses a tail on such a head's ancestor in another log. |
| Take the room out of the share while behind | The bound would stay as it was, but an honest journal of over 2.25 quotas could no longer be fetched back from a friend. |

### Both rules together

The room and one further tail for each remembered head were tried in the model, and left out.

- **It moves the bound by one.** A log with 65 tails passes, which would have turned the expected failure green. One with 66 does not. `a_further_tail_for_each_remembered_head_only_moves_the_bound_by_one` keeps that.
- **It lets [logs multiply](bugs/logs-multiply-with-each-commit.md) again,** by counting. A guardian remembers up to 96 heads for each guardian. A bad relay hangs another tail on each for every guardian that is wiped, and those pass them on.
  With five guardians, three such sets have 1,440 branches, and the reserve has 1,392. That stops a recovery which bypasses would have ended.

Any fixed room can be used up, since a phone cannot tell an honest mailbox's tail from a bad relay's. A room that grows fills the other guardians' reserves.
So a cure must keep tails out of the logs, or have no need of them. A run could carry its tail as hashes, or a mailbox could keep each guardian's signature on the heads of its receipts, past commits. Each is a new stored format, and neither is built.

## A take-over with no bypass

A guardian of an earlier release [gives no bypass](bugs/older-guardian-gives-no-bypass.md). So while closings wait, every phone has a quarter of that room: 16 tails, and a sixteenth of the largest share. It is the same counter, and no commit resets it.

Eight guardians then add half a share of bytes to their eight and a cell's three, which fits the 12. Nine would pass it, so they get no such room. In logs they add two shares to 16.5, of 22.
A bad relay that uses the room up leaves the phone as it was before, and bypasses still end the recovery. The model has this guardian too: every named fact arrives, with no junk but tails, and with no room it fails.

| Option, not taken | Verdict |
| --- | --- |
| Only where a guardian has not said that it gives bypasses | A bad relay keeps that word back, so the bound has to hold without it. |
| The same, by a mark on its card | Every seat that was taken before the upgrade lacks it. |
| The whole room | Eight guardians would add two shares of bytes, and eight of logs. |

## The checks

`journal/tests/models/tails.rs` runs the real intake and the real mailbox. The thief cuts a log of three facts into runs in every way, with or without junk, differently for the guardian and the mailbox, and a bad relay lies before and after.
In all 3,456 cases the phone gets every named fact and nothing that the guardian lacks. It fails without bypasses, without `Named`, or if a bypass needs no guardian's key.

The model found a mistake in the first build. A guardian's own run can leave the named way amid a stretch, and the guardian then skipped the facts beside that tail.

In `tests/node/space/thefts.rs`, whole nodes recover while the mailboxes get a guardian's fill with tails after each wipe. That takes no altered software: a stolen phone saves once more, and its runs are joined as they travel.
Three of 63 such seeds ended their recovery, and then [failed a guardian's wakes](bugs/overtaken-receipt-blames-a-full-mailbox.md).

A bypass can end with a save that the mailbox lacks. So it goes behind the open removals and the revocations, and only to a mailbox with the same commits (R11). `tests/agreement/leaving.rs` has that step.

## Options

Only the first and the last were built.

| Option | Verdict |
| --- | --- |
| Refuse all tails past the share, and nothing else | A mailbox that has a fact is never given it again, so the thief needs no bad relay. |
| One room for all tails | The bad relay fills it first, and he leaves one tail on the honest relay. |
| A room for each relay's tails | A phone cannot tell the relays apart, so both get as much, T. Each of n guardians passes the bad relay's T on to the honest one, whose copies of named facts then have n times T. No T is enough. |
| The same, if guardians name the tails that they hold | That ends the n times. But each wipe of the honest relay uses up its room again, and a guardian's phone needs a share more for each relay and guardian. |
| A room that grows each day, or in step with the other relay's | The first has no bound. In the second, a bad relay that gives nothing stops the honest one. |
| Holders keep the shortest tail that anyone has, and let the others go | Replicas would have to compare signatures as well as facts. And a guardian may have closed on a tail before a shorter one comes. |
| Keep a tail's hashes, and not its facts | That takes no logs, but up to 32 KB for a fact that weighs 128 bytes. One such witness for each branch would do only if facts travelled newest first. |
| Check the signature, and keep only the proven facts | The phone could not pass them on, and would close epochs on them all the same. |
| Only the new phone does that, and guardians wait | A thief commits one rotation first. No guardian can close the recovery until it has taken that over (R10). |
| Let a proof, or a guardian's signature alone, stand for the device's | A lying guardian could then write in a device's name. |
| A mailbox keeps the guardians' signatures inside its own runs | Its bounds close, but it has four parts: further signatures in stored runs, twins that compare them, runs that cross branches and objects, and closings that name the ends of orphans' runs. |
| Phones and guardians ask and answer by letters | Twins would share those. But a phone learns of one tail in each fork at a time, so 64 tails take 64 rounds of guardians' wakes. |
| **A mailbox keeps the guardians' whole runs apart** | The same bounds. No stored run changes, none is put together, and the guardian's signature on the run replaces a closing that names its end. So R11 stays as it was. |

## What it costs

- A recovery past the share waits for one more wake of a guardian that holds the tailed facts, and of the phone that lacks them. It takes another for each 32 MiB of bypasses.
- Guardians of 0.9.0 and of the first release with cells give none. Past the share, a recovery that meets over 16 tails waits until one that holds the fact has upgraded. Nothing else shuts a release out: the phones' three messages are hints, a twin of the first release with cells is sent none, and no stored row has changed.
- A guardian that has lost its data folder, and is past its share and its room for tails, cannot take back a fact that no other guardian holds and the mailbox has only with a tail. It then needs a new seat, as if the mailbox had been wiped.
- A mailbox looks up one more row for each question. It keeps up to 33 MiB for each member and nine newcomers, outside the journal's own bound.
