# Space

The corner cases and tests of [space.md](../../docs/protocol/space.md), which has the main rules.

## R16. Everything has a bound in bytes

**Rule.** Past a bound, a phone answers `busy` with a time to try again, or `full`. A thief with a device can fill the quota, and can give each guardian different facts.
A recovery must then gather all of them (R10). So each phone keeps a [**reserve**](../../docs/limits.md#disk) beyond the quota, with room for all that the guardians together can have taken from a thief. So does a relay.
What a replica takes on anyone's word stays within its **share**: rows of 9 quotas, and a 22nd of the free logs.
A branch that began past that share grows only by named facts, but for three of each current device, and half a share of those in all.

| What may use the reserve | When |
| --- | --- |
| Commits and statements | Always |
| Facts that closings name, or a quorum's receipts | If they come from a guardian, a leaver or one of the phone's own relays, and never from a device or a friend. While a delete is pending, one receipt is enough. Past the share, a relay's run must end with a [proven](../a-share-and-a-proof.md) fact, or be a guardian's [bypass](../tails.md). On a relay, receipts alone count only up to 12 quotas. |
| Orphans, which no compaction can free | Once the base for their device's removal has settled (R11). One quota of them for each [writer](#room-for-each-device) that has left, and 7 at most, counts against the reserve. Any more count against the quota. |
| Chunks whose value never came | Devices count them with the orphans, once their seat has a base or a later log. |

**Tests.** The models `room.rs` and `tails.rs` in `src/journal/tests/models/`, the tests in `tests/node/space/`, and the simulator's `bounded` checker.

### Room for each device

**Invariant.** A save that a device accepts fits at the holders, whatever the other devices have saved meanwhile.

**Rule.** A device accepts a put only while all that it holds stays within the quota. It may not know of the others' saves, but it always counts its own.
So holders keep an **allotment** for each seat: 9/8 of a quota for its saves, and a quarter for its [deletes](#deleting-from-a-full-journal). After a recovery, each has 3/8 more.
They take a run if it fits the journal's quota or that allotment. All allotments together stop at the share.

A device that has lost its data folder, or was put back from a snapshot, cannot count the saves that it has forgotten. Its new log or fork therefore counts as a further **writer** of its seat,
and adds one quota to the allotment. Up to three writers of a seat count. A save beyond that waits until a compaction has freed some of that device's values.

A phone that [saves its orphans again](agreement.md#an-honest-phone-that-loses-its-seat) under a new seat has accepted those already. So they need only fit one quota of that seat's own saves.

**Tests.** `tests/node/space/together.rs`.

### Room for a recovery

- A phone takes orphans past the allotments only within its share, and only if a guardian, a leaver or one of its own relays sends them. Until its share is used up, it has not caught up while one of those holds an orphan that it lacks.
  An orphan that does not fit, and that only a device or a friend offers, stays there and fails no wake.
- A new device's base may descend from a thief's facts that only one guardian had. If that guardian is lost, nobody takes those facts from the device, so nobody can store the base.
  When a peer says that it has no room, or a mailbox that it lacks a bypass, the device therefore signs a second base, from closings whose facts that peer holds. It drops the first once receipts for the second show that no quorum holds the first.
  If a peer brings the first back, no save descends from it while it is pending.
- Commits and statements have [a bound of their own](../../docs/limits.md#disk). Guardians stop approving by themselves before half of it is used, so a thief's rotations cannot fill it.
  Open proposals go with the next commit, so their size never stops a small proposal, such as a removal.
- Each generation has logs of its own. Each recovery has room for its base and its saves that no earlier seat can use.

### Deleting from a full journal

A save may not fit at holders whose quota is lower, or if its device has forked its log or lost saves that turn up again. It then blocks all later ones in that log. So a device has a third log
for deletes, its **spare log**, for which the other members keep room. A delete there descends only from settled facts. If its key also has pending writes, a second delete in the main lane replaces those.

| A delete goes into the spare log | Remark |
| --- | --- |
| When the journal is past its quota | A phone's revocations are saved in the same way. |
| From half of the quota on, if it follows no pending save | Other devices may be using up the rest. |
| When the device learns that the journal is full, if the delete still waits in the main lane | The device repeats it by itself. The repeat replaces only the settled values that it had seen. It waits for any pending save that has [set that value aside](succession.md#a-value-in-doubt-is-an-orphan), or kept it. |
| The same, if the delete is from before the device replaced its key | If it was in the old key's spare log, the repeat descends from it, and both are acknowledged. |

A peer takes a run whole or not at all. So a phone whose journal holds more than its peers take gives its runs one by one, and the saves that fit do not wait for a later one.

## R17. Compaction

Compaction frees the bodies of facts that settled facts have replaced. Their hashes stay, so logs and receipts still check. It takes two commits, and devices
propose both by themselves. The first names the settled heads, and the facts below them that may go. The second, the **release**, comes after a wait. Only then
does a replica drop a body, or take a fact without one.

**Invariant.** Nothing is destroyed unless every device has consented, or a quorum of guardians has said yes after the wait. A lost message can delay a release, but never allow one.

**Rule.** When a quorum says that a compaction's [wait](#the-wait) is over, each device signs a **consent** to its release. A device withholds that while it cancels, objects or removes a device,
and until the compaction has passed its check. A guardian approves the release by itself only if all of these hold:

1. Every current device has consented.
2. No device has lost its seat during the wait, other than by replacing its own key.
3. Someone other than a thief has had a chance to notice. That takes one of these:
   - A quorum said yes before the wait.
   - Two of the devices were seated when this generation began, and the app on each has read or saved since it heard of the wait. A thief with one phone cannot be both.

Otherwise the guardian needs a **second yes** from its person, given after the wait. So an owner with one device always asks her guardians. The question names the waits and each device of this generation. It marks those
that are silent, that were seated or removed since, and that object.

**Tests.** The models `tests/agreement/consents.rs` and `src/journal/tests/models/objections.rs`, the tests in `tests/node/consent.rs`, and the simulator's `consent` checker.

### A guardian's no

**Invariant.** A guardian that has said no to the end of a wait approves it only after its person has said yes.

**Rule.** The vault keeps the no under each wait that the question named, until the person says yes or that wait ends. No consent, commit or other answer takes it away,
and the guardian goes on showing the question. A guardian that gets its seat when a wait is over already needs a yes for it too, because the one before it may have said no.
One that gets its seat earlier in the wait needs a yes until each leaver, and a quorum of the former guardians, has heard of the change and stated that it needed none.
A leaver states that even if all the new guardians have taken over, and keeps its copy until a peer has answered since.
If a change lowers the threshold, the guardians who stay need that quorum's word too. So noes that stop an end still do after any guardian change.

Guardians state which waits need their yes. A device then gives its owner the code for those, and releases the other waits without them.

**Example.** Ann's phone is off when her deletion's wait ends, and Bob, Cy and Di decline. Her phone then consents, and Gus replaces Bob. Ed and Flo approve
by themselves, but the identity stays until Gus, Cy or Di says yes.

**Tests.** The models in `tests/agreement/consents/`, and `tests/node/consent/noes.rs`.

### Who asks for a second yes

A device proposes a release as soon as it has the consents. Without them, it proposes one only in these cases, and then gives its owner the code each day:

| The device asks | Why |
| --- | --- |
| When the owner's own `compact` has served its wait | She wants those values gone. |
| When all devices consent, but a guardian [needs a yes](#a-guardians-no) | That guardian may be needed for the quorum. |
| From three fifths of the quota, but at most once in 90 days | The rest of the quota leaves her time to reach her guardians. |
| From four fifths, whenever another wait is over | Saves will soon be refused. |
| When 64 compactions wait | No further one could begin its wait. |

If the other devices could still consent, it first gives them 7 days. Any commit voids a code. So while a code is open, the device holds back its next compaction for 14 days,
and also any other release that has the consents. If the code has had no yes for 14 days and another wait has ended, the device voids it by a rotation, and gives a new one for all the waits.

### The wait

- **It lasts 90 days,** or 30 if a quorum said yes to the owner's `compact`. Each guardian counts it, and states how much it has left. A guardian takes a quorum's word that less is left than it has counted,
  so a newcomer need not start again. For that, guardians state what is left before each guardian change, and the leavers' word still counts afterwards. A phone that has an old seat and a new one counts once.
  Guardians also state the date on which each wait ends. That is only shown, so that a device that hears late does not promise more time than is left.
- **After a recovery or a removal,** at least 30 more days must pass, in which the owner can undo what a thief wrote. If the journal is under a
  third full, devices cancel all waiting compactions instead. A recovery always cancels a compaction that had yeses.
- **A guardian approves no release,** even with a yes, while a current device objects, or while a cancellation or a removal is proposed. It also approves none while its yes to a
  recovery is in its [waiting period](agreement.md#the-waiting-period), or for 30 days after that yes is final or has lapsed.

### Checks and cancels

- **Every device checks** each compaction, because guardians cannot see what was replaced. If it names anything that no settled write has replaced, the device objects.
  In the last 30 days it fetches what the check needs, even on a metered link. If that is nowhere to be had 14 days after the wait, it cancels. The device that proposes the release checks again.
- **The owner can cancel,** and she does so too by objecting when her guardians are asked about a compaction or deletion. The device keeps the cancel in its vault, and gives no consent until the cancel is committed. So it holds even if it never leaves the phone.
- **The device also states an objection,** and every device that sees one proposes the cancellation. The objecting device may not have heard of every compaction or deletion, so its objection covers all of them, in later epochs too.
  It also ends each request for a compaction or deletion that another device had queued by then. Meanwhile the device's wake has caught up only once it is level with each mailbox that the members share.
- **An objection outlasts `replace-key`:** that of an old key counts until a newer one has spoken, however many keys and guardian changes follow. It also outlasts a cancel that the chain has no room to commit.
- **A cancel can come too late** after the device's own consent or a guardian's approval, since neither can be called back. The device says so, and fails each wake until the cancel is committed.
  It does the same for any wait that began before its first wake after an upgrade from 0.7.0 or earlier, whose guardians needed no consent.
- **Replicas keep a former device's objections** for the rest of the generation, and beyond that for as long as they oppose a wait from before the device left. Guardians see them in the question, and devices cancel the waits from before such a device's removal.
- **A fork** has two facts at one position, and only the one below the compaction's settled heads may lose its body. A replica that lacks those heads cannot tell them apart. So a guardian vouches for nothing while it
  holds a fact without a body that it does not know to be settled. A fact that turns out to be the other one is fetched again.

## R18. Deleting an identity

**Rule.** The first commit needs the yeses of a quorum, and starts the wait, in which the owner can stop a thief. The wait is counted, objected to and cancelled like a compaction's, and any recovery or removal
cancels it too. While it waits, devices cancel no compaction of their own accord, since that would end the deletion as well. The second commit is the **end**. Every replica derives
that proposal, and guardians approve it as they would a release. Nothing can follow it. With `--final`, a device consents in advance to that one deletion.

**Tests.** Those of R17, the model `src/journal/tests/models/deletion.rs`, and the tests in `tests/node/deletion.rs`.

A replica that applies the end drops every fact and statement, takes no more, and erases its keys. It keeps the commits, and shows them to anyone who
names the journal, because they prove the end to a phone that was away. Such a phone could fill a relay that has forgotten the journal. So the phones
that know of the end give the mailboxes the commits again, in one week of each month.

## Small proposals

For a proposal of up to 1 KiB that needs no yes, such as a removal, the first two [steps of `chain_bytes_max`](../../docs/limits.md#disk) leave out the current epoch's proposals.
