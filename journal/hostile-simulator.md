# The hostile simulator, and what it found

## Problem

The node's own tests try one fault at a time on links that deliver at once. The promises are about
faults in combination, on links that die without a word. Its page is `crates/kinfold-fleet/simulator.md`.

## Decisions

**Ground truth is a second node opened on a copy of the disk.** Asking the running node would believe
a receipt that left before its sync. Reading rows would tie the checker to the store's layout, which
changed while the checker was being written. Opening is cheap beside the signatures.

**Watch the wire as well as the answers.** A forgotten vote makes a second commit only with a rival,
a split, a wipe and the right order of wakes, and a trial has 1.5 commits. So a sixth checker reads
each guardian's statements as they first leave. It catches five of the eleven planted bugs, all within
1,000 seeds. I did not measure how long the five promise checkers would need alone.

**Real cryptography, at a price.** The aim was 0.1 CPU seconds a seed. It is 0.12 to 0.19 on a busy
machine, and the profile is 71% Ed25519 and BLS. Remembering which signatures had been
verified would have met the aim. It would also put a bypass in the core, so it was not built.

**A fault budget that moves.** Choosing two frail guardians at the start is simple, but then a third
is never wiped. Instead a phone counts as failed until its disk shows that it has caught up.

**Require progress too.** All but two of the bugs below broke no rule of safety:
the system only stopped. They were found by requiring that everything finishes.

## Bugs found

Each has a test in `crates/kinfold-core/tests/node` that fails without its fix, except the two marked *.

| Bug | Needed | Fix |
| --- | --- | --- |
| A mailbox pulled from its oldest offer. That was on a dead link, each cost 10 s, and new dead links came faster. Nothing was ever acknowledged again. | Links that end without notice, short wakes. 2 seeds in 6,000. | Pull from the peer that spoke last. |
| The same for the refill of a pruned mailbox, which also never asked twice. | A relay short of disk. Found in the first 2,000 seeds after pruning was added. | The same, and a timer. |
| Dead links took turns at a relay's window and held it for up to 30 s each. | A small window. | A link that waited 10 s in silence loses its turn. |
| Idle links kept a full node's places for good, so a late phone was answered `busy` for ever. | More peers than `links_max`. | A link idle for 5 s gives way. |
| A wiped device that had been removed stayed "catching up", and its operations never ended. | A wipe, then a removal. 1 seed in 6,000. | A phone that is behind still notices that it has no seat. |
| A guardian that lacked a fact which existed nowhere could not confirm a fresh seat, the only cure that R14 offers. | Found by reading the code for the bug above. | A fresh seat has vouched for nothing, so it may confirm. |
| A wiped device whose new saves filled its quota could not take back what it had shown. | A quota, a roll-back, saves before the sync. | Catching up may use the reserve. |
| * A full mailbox that waited for a base never said `Full`, so phones did not go round it. | A full relay and a removal. | Say it at the end of the pull. |
| * A phone with an open recovery request could accept a device seat, and then showed nothing. | A recovery that is given up for pairing. | The invitation is refused, with the reason. |
| **A device that a recovery had removed adopted its old saves when it was added again.** They were then acknowledged, though the recovery had not restored them. No data was lost, but promise 4 was false as stated. | A recovery, saves on the old device, then adding it back. 1 seed in 4,000. | Only a seat that was replaced directly is adopted. |
| **A guardian sent two different closings for one epoch (R9, R13).** A copy from between the store's sync and the vault's held a commit made with a closing that the vault never saw. Restoring it dropped that closing but kept the commit, which carries it. Both named the same proposal, but not necessarily the same facts. | A crash between two syncs, a copy, a wipe, a second closing, a restore. 1 seed in 70,000. | A commit that carries a forgotten closing is dropped and fetched again. |
| Such a copy could hold a device's fact that the vault never saw. Fetched again later, it looked like proof of a stale vault, and cost the seat. | The same, then a second wipe. | A device starts a fresh log whenever its folder went back. |
| The loser of a recovery never heard of it if its mailbox lacked the journal. | A full relay. 1 seed in 70,000. | A requester that is denied dials the guardians. |
| A mailbox that pending facts had filled refused an acknowledged one, so a device could not catch up through it. | A quota, a wipe, and phones that never meet. 1 seed in 40,000. | A run that a quorum's receipts name may use the reserve. |
| A relay whose clock ran ahead dropped compacted bodies early. A recovering phone rightly refused those runs, and never asked anyone else. | A compaction and a wrong clock. 1 seed in 50,000. | A phone goes round a mailbox whose run it refuses. |

These came later, from fresh seeds and from the `narrow` kind:

| Bug | Needed | Fix |
| --- | --- | --- |
| **A home that was put back twice got its seat back (R15).** A copied vault inverted its stamp so that no store would match it. A second copy inverted it back, and a store from between two syncs then restored the old record. | A torn copy, a restore, a crash while starting, and another restore. 1 seed in about 90,000. | The new stamp is random. |
| **A device showed no values at all (promise 2).** A copy from the middle of a repair had lost a page of its index, and only the vault had known that a repair was under way. | Rot in the index, a crash in the repair, a copy, and a restore. 1 seed in about 90,000. | A phone that has ever repaired its store repairs every older one that it is given. |
| A pruned mailbox with no room for a refill said nothing, so a recovery waited on it for good. | A relay within an eighth of its total. It came with the [bound on that total](disk-bounds.md). 1 seed in 3,000. | It says `full` to all who wait. |
| At `channels_max`, peers with one channel kept asking for a second. So they never looked idle, and the rest starved. | Two journals, and fewer channels than phones. 23 of the first 600 `narrow` seeds failed from this or the next. | Only a message that a channel takes keeps a link in use. |
| * A relay queued `full` before it looked whether the link was crowded, and so answered `busy` for ever. | A window of 1 byte. | It says `full` last. |
| A phone at `channels_max` did not try again to open a journal. | 2 `narrow` seeds in 4,000. | A timer. That alone made it worse, 34 in 4,000: each phone spent its channels on asking others that had done the same. Now a `busy` answer does not keep a link in use. |
| A full relay's vain pull took its only transfer at each comparison, so the phone's own pull was always answered `busy`. | A quota, and `transfers_max` of 1. 1 `narrow` seed in 4,000. | A pull that ended in `full` sits out one comparison. |
| * Two peers each spent their only transfer on a pull from the other, and answered each other `busy` for ever. | `transfers_max` of 1 on both. 1 `narrow` seed in 4,000. | The one that is asked to compare again sits out, as above. |
| * Comparisons and their `busy` answers filled a phone's window for good, so no fact left. | A window of 1 byte, and seven peers. 1 `narrow` seed in 4,000. | The reserve for small transfers is at least 8 KiB. |

The first took four faults on one disk, so the `disks` kind now draws little else.

Three of the earlier ones are one mistake: serving peers in order of arrival when the oldest are the likeliest
to be dead. The node's own tests told both ends of every cut at once, so they could not show it.

## The long runs

Each was of `kinfold fleet hostile --seeds 0..100000`, in ten parts, and was started again after a fix.

| Commit | Seeds run | Failures |
| --- | --- | --- |
| `e01d6b5` | over 70,000 | 2, both in the actor: it reported a save before a finished recovery, and it took every guardian for a newcomer on a wiped device |
| `66385df` | 70,000 | 4, after the move that leads through a torn copy was added: the forgotten closing, the forgotten fact and the loser that never heard. The fourth passed after those fixes and was not traced |
| `2600f67` | 40,000 | 1: the mailbox that pending facts had filled |
| `7fa5368` | 50,000 | 3: the relay that compacted early, and two in which the trial asked a wiped device to save before its keys were back. Those two were a fault of the system: it called itself active (`2108e34`) |
| `e5edf1b` | 100,000 | None |

Each long run found something that the one before had not, at about one failure in 25,000 seeds. A
clean run of 100,000 therefore does not mean that no such stall is left.

Fresh seeds then ran on each new commit, 4,000 to 6,000 at a time: about 90,000 `honest`
seeds from 100,000 on, and about 20,000 of each other kind. The first 25,000, on 0.1.0, were clean. The
later table above has what the rest found. Seven more faults were the simulator's own, three of them a true
statement that left after its facts had been dropped. Two faults broke a rule, and both
needed a copy taken in the middle of something. The `disks` kind was built after the first, and
has found nothing, not even the second. So it is still true that such faults turn up by volume.

## What it missed

A backup taken between the store's sync and the vault's, and put back after a wipe, could release a
vote that the phone no longer remembered. That was found and fixed (`eb5a3ee`) outside the simulator,
which by then had run about 9,000 seeds. Faults were spread evenly over ten phones, so four in a row
on one disk hardly happened. It is now a planted bug. Giving seeds a victim, and a move that kills a
phone between two syncs and copies its disk, still missed it in 5,000 seeds. Letting that move go on
to wipe, wait and restore catches it. The simulator finds long sequences only if it is led to them,
so a clean run says little about sequences that nobody thought of.

The planted `lock-leavers-out` went unnoticed in 1,500 seeds, because newcomers were nearly always
awake to copy the last saves. A move that lets them confirm and then sleep catches it.

## Planted bugs

`tools/planted_bugs.py` at `8027321`. Seeds run in parallel, so each is the first to be reported, and
not always the lowest.

| Bug | Seed | Caught by |
| --- | --- | --- |
| `halt-for-one-liar` | 1 of `liars` | a replica stops |
| `receipt-before-fsync` | 2 | `words`: it vouches for a fact that is not durable |
| `forget-later-seats`, `trust-a-copied-vault` | 2 | `told` |
| `uncounted-statements` | 4 | `bounded`: a relay holds more than it counts |
| `acknowledge-at-two` | 5 | `durable` |
| `release-unremembered-words` | 10 | `words`: two statements with one version |
| `skip-take-over` | 72 | `words` |
| `count-later-receipts` | 144 | `recovery`: an acknowledged save is missing |
| `take-back-a-receipt` | 167 of `liars` | `forward`: the same holdings show two states |
| `forgotten-vote` | 287 | `words`: a vote fell |
| `lock-leavers-out` | 306 | the calm: a recovery never ends |
| `never-give-way` | 320 of `narrow` | set-up never ends |
| `base-without-receipts` | 322 | `durable` |
| `one-receipt-a-guardian` | 389 | `forward`: the same holdings show two states |
| `sign-while-behind` | 638 | `words`: a closing names less than a receipt did |

Seven need more seeds than the test suite runs: 200 `honest` ones, and 30 of each other kind.

The script's first run "caught" several bugs with a seed that failed without them too. It now runs
each failing seed on the sound build.

### A catch that was luck

On 0.3.0 no `liars` seed under 20,000 caught `take-back-a-receipt`. It shows only if the liar's receipt
decides a save, a smaller one follows, and two phones with the same holdings are asked for their views
before another honest receipt comes. On 0.2.0 that happened on 2 seeds in 10,000, 167 and 3215, both
with the most frequent looks. Each step of a phone draws from the trial's dice, so one frame more draws the
rest of the seed anew, and on 0.3.0 both seeds go another way within seconds. Whether the rate also fell
was not measured. Relays that hold receipts back are not why 167 was lost: it has no relay.

| Option | Catches |
| --- | --- |
| After each lie of a guardian, compare each hearer's view with that of a twin that is rebuilt from its rows. | 0 in 600 seeds, at more than twice the time. Not kept. |
| Lead the liar there: wake one honest guardian fewer than a quorum, save, give the receipt to half of the phones, take it back from all, and look at each. | 37 in 500, the first on seed 10. The checkers are unchanged. |

### Two that were no longer caught

On 0.6.0, no seed under 5,000 caught these two.

| Bug | Why | Change | First seed now |
| --- | --- | --- | --- |
| `count-later-receipts` | R3 had gained a second guard, which drops a removed device's heads from a receipt. | The plant lifts both. | 389 |
| `caught-up-after-a-cut` | It needs the only holder to vanish amid a transfer, while another peer is level. | One seed in 25 now does just that. | 66 |

### A liar that had stopped lying

The script used to make a build for each bug. It now builds once: each edited function starts with a faulty twin of its body,
and a variable switches one on. With 500 seeds for each bug, 12 of 72 survived the first such run.

| Bug | Why | Change |
| --- | --- | --- |
| `halt-for-one-liar` | A liar's own phone gets a copied vault, and the trial told no lie unless that phone's `status` listed members. Since 0.7.0 it seldom does, so false receipts, closings and votes had all but ceased. | The liar needs only the genesis, and the suite requires those three lies to occur. |
| `time-makes-a-mailbox-current` | The test asked only a guardian after the 30 days. | It asks a device too. |
| `object-named-without-its-note` | In the test, the writer's head was old, so the swap alone stopped it. | A second test, in which its relay has the new head, and no other write succeeds. |
| `sweep-by-an-old-head` | In the test, a lost swap renewed the old head before the listing. | A second test, in which the relay has nothing to write. |
| `one-receipt-a-guardian`, `count-later-receipts` | No seed below 500 shows them. Later seeds were not tried. | A new test for each. |
| `lock-leavers-out`, `sign-while-behind`, `uncounted-statements`, `orphan-comes-back`, `full-journal-refuses-deletes`, `removal-is-consent` | The same. | Each is tied to a test that catches it. |

## The last long runs

Seeds 0 to 99,999, and 0 to 4,999 of each of `liars`, `narrow` and `disks`, were clean on `8d131f7` and
again on `1a6c0ad`. The simulator has no sockets, so it does not run the gateways' gate.

On `d69863d` five of those 115,000 seeds failed. None broke a safety rule, and 0.2.0 passes all five, though the code at fault
is older. They are now in the test suite.

| Seed | What happened | Cure |
| --- | --- | --- |
| 2792 and 3984 of `narrow` | With a window of one byte, a relay's own pull made the link crowded, so the summary behind it was answered `busy` at every try. | The window counts as 8 KiB at least for that (`4272362`). |
| 3563 of `liars` | A thief filled three quarters of a chain bound of 512 KiB. After one recovery, two guardians had no room for the next one's commit. | On a phone, each recovery adds a quarter (`4272362`). The first recovery still has to fit in one. |
| 4910 of `narrow` | The checker's fault: a relay reopened its disk, so the sum of `busy` answers fell. | It counts for each host (`395186a`). |
| 10069 | The checker's fault: a guardian accepted a further seat and was lost, so it was a newcomer. | It reads the proposer's acceptances (`395186a`). |

All 115,000 were then clean on `f2de0d4`. A second reader found the first change to the checker as strict as it was meant to be.
The second was wider: it also excused a lost guardian whose unused acceptance was left from an earlier change.

## An excuse that hid a stall

Two older excuses were as wide. A guardian change could wait for any guardian that it named which had
resigned, or was harmed before it was lost. One rule replaced all three: a change may wait only for a
lost or resigned phone that accepted that change's own invitation. The actor knows who did.

Seed 1,042,749 then failed. A guardian accepted a fresh seat and was lost, and that change lost to another
device's. The next change kept the guardian, took up the old acceptance unasked and waited for ever. Only a
cancel forgot such acceptances. Now every refusal of a queued change does. The price is that a guardian
who does need the seat must be admitted again. Two tests in `seats.rs` fail without the fix.

One way is left, which no seed has reached. A newcomer's acceptance outlives a refusal, so if another device
then seats that phone under another key, this device's next change gives it a new seat. A cancel cures that.

| Commit | Seeds | Failures |
| --- | --- | --- |
| `a011817`, with the led liar and this rule | 1,000,000 to 1,059,999, and 1,100,000 to 1,114,999 of each other kind | That one |
| `25d6d0e` | 1,115,000 to 1,124,999 of `narrow` | None |
| `521487c` | 15,000 fresh `honest`, 5,000 `narrow`, 3,000 `liars` and 3,000 `disks` | 1,117,096 of `disks` |
| `11a6d03`, with the cure below | 5,000 fresh `honest`, 6,000 `narrow`, 2,000 `liars` and 3,000 `disks` | None |

Seed 1,117,096 was the checker's fault. A guardian closed two epochs late, and took the second over with its own
closing of the first, which was on its disk and had not left. `words` knew only closings that it had seen on the
wire, and on `narrow` seeds took the guardian's own on trust. Now, on every kind, it reads that closing from the
disk and requires its facts to be durable. `skip-take-over` is still caught, on seed 422.

## Seeds 2,000,000 to 2,099,999

Two failed on `87b92ae`. 5,000 of each other kind, from the same start, did not.

| Seed | Cause | Fix |
| --- | --- | --- |
| 2,089,031 | A phone asked for a recovery, was seated meanwhile by an earlier invitation, and saved. Its own recovery then removed that seat, and the save stayed an orphan for good. | It [saves it again](orphans.md) (`dbc0f40`). The first fact is still never acknowledged, so the checker now requires a copy of such a probe to be settled (`bdd44dc`). |
| 2,098,268 | The checker's fault. A paused guardian resumed, gave a receipt, learnt that it had been replaced and dropped the data, all before the checker next read its disk. | It reads the disk after each arrival that a resumed holder handles (`300f249`). |

All 115,000 were clean on `31f87ee`, and all 16 planted bugs were caught on `300f249`. Each 100,000 fresh seeds have so far found about one fault in the product, none of which lost acknowledged data. So more are likely.

## Three stricter checks

A [second reader](promise-check.md#after-the-fix-for-finding-21) had named gaps in the last two changes.

**Every sync is read, in order with the frames (`e5e08d3`).** Reading a disk only when its holder sends would have kept two
special cases, because a statement can leave after its facts were dropped. So the world shows each disk to the checker after
each use of its node. That replaced the surveys on a resume, a repair, a resignation, a harm and a lie. It cost 4% of CPU
time, in one run of 300 seeds. "Has been durable" is now exact, so it can include a fact that the old samples missed.

**A probe's copy (`c858044`)** is counted on a quorum's disks at the first sync that shows it as settled, which may be 10 s
after it settled. It excuses the probe only if that is an orphan, and the commit that ended its seat is that phone's recovery.

| Bug, planted for one run | Old checker | New |
| --- | --- | --- |
| A copy settles as soon as it is made. Seed 2,089,031. | Passes | Promise 1 fails |
| An orphan is called pending. The same seed. | Passes | Stuck |
| Every orphan is saved again, and the calm removes a device after its probe and adds it back. 9 of seeds 0 to 59 get there. | None fails | 8 fail |
| A holder's frames leave one flush before its sync, within the same step. Seeds 0 to 59. | 5 fail | 57 fail |

None is in `planted_bugs.py`. Two rest on one seed, and the others need a changed simulator. The whole traces of seeds 0 to 99
of each kind, and of the nine that had failed, are the same before and after. All 16 planted bugs were caught on `c858044`.

Since `35c2a2b` a phone also saves again if it replaced its key between the save and its own recovery. The checker would call that
probe stuck. No seed has done it.

## Seeds from 3,000,000

| Commit | `honest` | `liars` | `narrow` | `disks` | Failures |
| --- | --- | --- | --- | --- | --- |
| `1489fa0` (0.4.0) | 3,000,000 to 3,039,999 | | | | None |
| `c858044`, the same product | To 3,099,999 | 10,000 from 3,100,000 | The same | | 3,109,269 of `liars` |
| `ae33fc7` | | | | 10,000 from 3,100,000 | None |
| `8f1c6f0` | 10,000 | 5,000 | 5,000 | | 3,114,801 of `narrow` |
| `ab2da32` | 5,000 | 20,000, of which 5,000 again | 10,000 | | None |
| `ab2da32` with the change to `resume` below | 10,000 | 5,000 | 10,000 | | None |

Seeds below 3,160,000 now count as used.

**Seed 3,109,269: one lying guardian stopped a journal for good.** After a guardian change, only three closings of the old epoch
existed, because two leavers were freed before they had signed theirs. The liar signed its closing again, with one more head that
exists nowhere. That counted for no less (R3), so it replaced the first everywhere. Then nobody could take the epoch over (R10),
so nothing could commit, not even a recovery. 0.4.0 fails the same way. No data was lost, but none could be recovered.

| Fix | Covers |
| --- | --- |
| The closings inside the commit count too (`8f1c6f0`) | The seed, and a replica that hears of the false closing first. |
| A closing whose facts are held never gives way to one whose facts are not (`ab2da32`) | A liar that puts a false closing in the commit, lends a true one until the leavers are gone, and takes it back. Found by reading. The simulator's liar makes no commits. |

After that second trick, a guardian that loses its data folder may still fail to take the epoch over again, if it hears of the
false closing first and that names more real facts too. That was read, not reproduced.

**Seed 3,114,801: dead links took turns at a relay's only transfer.** `resume` gives a free transfer to the oldest offer that was
turned away. Its link was dead, so the pull stalled for 10 s. Since others still waited, the live offers then went to the back, and
were dead by their turn. None of 47 pulls was answered. The relay so never found that it was full, nobody went round it, and a
recovery never ended. It is the mistake of serving in order of arrival once more, and the code is in 0.4.0. The cure is to open a
silent offer's turn to the journal's other deferred offers, of which the one that spoke last is pulled.

Two tests of it passed without the cure. In the first, no other journal waited, so no line formed. In the second, that journal's
retries filled the line with copies of its own offer, which kept the dead ones out.

### Seed 5,076,769

0.5.0 left this open. [vote-grounds.md](vote-grounds.md) has the cure.

On `f5cc6be`, 100,000 seeds from 4,000,000 were clean, with 5,000 of each other kind. On `31a3ab8` the same from 5,000,000 had one failure, which 0.4.0 has too.
Seeds 0 to 99,999 were clean there, and all 16 planted bugs were caught. On `205a098`, 10,000 each of `honest` and `disks` were clean.

Three guardians accepted a device's proposal. One then lost its data folder. Before it could fetch anything, the other two and both devices were destroyed, and
the relay was wiped. Its vault still bound it to a proposal that existed nowhere, so it could promise nothing else, and the two remaining guardians are no
quorum. The recovery never ended. No fact had been acknowledged in that seed, but one could have been.

By R14 that guardian is a third failure. The simulator allowed the other two because the phone said that it was active.

| Option | Why not, or not yet |
| --- | --- |
| Let it drop an accept whose proposal is gone | The proposal had been decided, and the lost guardians might only be asleep. |
| Stay "catching up" until it has the proposal | The seed would pass, because the simulator would then destroy fewer. No identity is saved by it, and the guardian would also stop giving receipts. |
| Keep the proposal and its approvals in the vault | This is the cure. It needs a new vault format, and a deal can have 768 KiB, which a platform's keychain may not take. |

## Wrong guesses

- I expected safety bugs in the ballots, and none turned up. The bugs were in sync, and in what a
  phone may do when its data folder has gone back.
- The first failures were the checker's. It read disks with repair, so one rotten row hid every later
  fact, and honest receipts looked false. Unnoticed rot now counts against the budget instead.
- Other requirements were too strong, and were narrowed to the list under "What is not required": a
  save made on top of hidden rot, an orphan of a device that came back, a newcomer lost before it
  confirmed, and a save that the app would have forgotten in a block-level roll-back. A last save that is answered
  `busy` is now made again. Nodes at their link limit are excused from falling silent, since their peers take turns.
- I expected tampering relays to find the most. Tampering found nothing. Small
  limits, silent cuts and torn copies found nearly everything.
