# A successor

The corner cases and tests of [succession.md](../../docs/protocol/succession.md), which has the main rules.

The models are in `tests/agreement/succession/` and `twins.rs`, and the tests in `tests/node/succession.rs` and `successors_copies/`. The simulator has a `successor` checker.

## R20. A successor copies, and ends nothing

**Rule.**

1. A device makes a new draft, and makes a **pass**: it copies each key's [firm](#only-a-firm-write-is-copied) values with their dates, and the list of whom the owner guards. It copies no history.
   It refuses if it knows of a fact that it lacks or has an open cancel, unless told to copy in part.
2. A pass ends with a **mark**, which names the last fact that it has read in each former log.
3. The invitations and the new genesis name the former identity and its last state. That claim has no power. A guardian accepts afresh, and is warned if it has seen the former quorum act since.
4. Another device accepts only an invitation that a present device of the former identity has signed. The successor keeps that signature, so any of its devices can invite.
   Once the device is seated and has the mark, it makes a pass of its own.
5. A device goes on fetching the former journal until its owner abandons that. It makes no save, proposal or consent there, but still objects. It makes a further pass only when the owner asks.
6. A device counts the saves that it has yet to copy as pending, and any that it lost before copying them as lost.
   It gives up the former journal only once acknowledged facts [account for](#only-a-hash-accounts-for-a-value) all of it, and its cancel is committed, unless told to risk those.

## Only a firm write is copied

**Invariant.** A write that may be a thief's changes no value of the successor, and is not dropped unseen.

**Rule.** A former write is **firm** if it is settled, or if it is pending and its own phone brings it: in this pass, or in one whose mark is settled. A pass copies what the firm writes alone would show.

Of the other writes, each seat's last put or delete of a key becomes an orphan. That includes the former journal's own orphans. Such an orphan hides no value, and ends in one of three ways:

| What happens | What follows |
| --- | --- |
| Its phone joins, or the write settles and the owner runs `succeed`. | That pass copies the write. The orphan ends once the pass is acknowledged. |
| The owner keeps it. | No pass copies it again. The kept value is a [copy](#a-copy-stands-for-its-original) of that write, so its phone's later edit or delete ends it. But if the key has changed since the orphan was made, it is a save like any other: she may have chosen it over that very edit. |
| The owner discards it, or a later save of hers of that key is acknowledged. | No pass lists it again. One still copies the write if that turns firm. |

A value takes its room again as it is copied or kept. So other saves may pass the quota by as much as such orphans take, within their seat's allotment.
A pass of 0.9.0 or earlier copies any pending write, so such a phone is refused if another phone's write has become an orphan. It lists no deletes, so the orphan of its own delete ends once its settled mark reaches that position.

## Only a hash accounts for a value

**Invariant.** A device never says that all is copied while it holds a firm value that the successor has never had. It never copies one that the successor has had.

**Rule.** The successor **accounts for** a former value if one of these names the value's hash, and is no orphan:

- a copy, also one in the history or [in doubt](#a-value-in-doubt-is-an-orphan), or a write that [ends](#a-copy-stands-for-its-original) it;
- a **list** of the saves that a pass has found to be replaced, or dropped by a compaction;
- a **tally**, which names the originals of a device's copies. No compaction drops a copy before its tally is settled.

Each pass looks at every key, and saves its tally, its list and then its mark. A wake looks in steps that it stores, and then copies only for the keys that were not accounted for or have been written since. `abandon --former` looks every value up afresh. `status` and `wait` use the stored result of the last look, until something has changed that it rests on.

A device also knows of facts that it lacks: those that its vault remembers or a peer has named. It then refuses `succeed` and `abandon --former`, unless told to do them in part.
It may abandon if a mark names those very facts, and that mark's pass has left out no write that could still turn firm.

**Example.** A pass copies a photo, and stops at a film that does not fit. Ann deletes the photo and compacts. Her tablet joins later, finds the photo in a tally, and copies only the film.

## A mark counts only with its copies

**Invariant.** A mark or a list counts as settled only once all the copies that it rests on are. It settles no other device's fact.

**Rule.** A mark or a list rests on its pass's copies, and on each fact that spared the pass a copy. It descends from those that are settled or its own. It names the others as its **grounds**.
It counts only for a device that holds its grounds, and not at all once one of them is an orphan. The next pass then makes that copy again.

The founder's first mark of 0.8.0 stands in for the list and the tally that that release did not write. A value that only a later mark of 0.8.0 covers is in doubt, if a compaction may have dropped its copy.

**Example.** Ann's phone has copied a film, which is still pending when her tablet makes its pass. She loses the phone and removes it. The tablet's mark no longer counts, so it keeps the former identity until it has copied the film itself.

## A copy stands for its original

**Invariant.** A value that was replaced or deleted stays so, in whatever order the devices copy and hear of each other. A copy replaces no value that its original had not replaced.

**Rule.**

- Each copy names its **original**, and a copy of a copy also the first original. Copies of one original show as one value, and whatever replaces one of them replaces all.
- A pass names the saves that firm writes have replaced. That **ends** their copies, also those that another device has yet to send.
- Every device looks each arriving copy up in the settled lists, and ends it if it is there. One that keeps the former journal looks there too, unless the key has a write that no mark covers.
- A copy that must stand beside another value goes into one of its device's 8 **side streams**, which descend only from each other. Concurrent values keep their order.
- After the founder's first pass, the copies and ends of a batch are one run. If one of its keys has values that stand side by side, only the pass's list ends what the batch has deleted.
- A copy carries its original's rank. After the values that show, the history has the successor's own writes, and then the copies and orphans by that rank.
- Each week a device states which copies it has read, if none of them is pending. A compaction drops a copy only once each other device has stated that, since only a replaced copy shows that an unsent one is replaced too.

**Example.** Ann changes her PIN on her phone, succeeds, and loses the phone. Her tablet has slept through the change. On a metered link it gets no mark,
so she tells it to copy in part, and it copies the old PIN. When it gets the phone's list, it ends that copy.

## A value in doubt is an orphan

**Invariant.** A device that cannot know whether a firm value was replaced neither brings it back nor drops it.

**Rule.** A value is **in doubt** if a mark covers it, nothing explains why it has no copy, and that mark names facts which this device lacks. Either one of those replaces the value, or its log has
forked (R2). With no mark at all, a value is in doubt if its key has a copy of a save that this device lacks. So are the values of a key past the eighth.

The device saves such a value as an orphan, which accounts for it. It ends when the owner keeps or discards it, or has replaced another device's copy of it, or a firm write turns out to have replaced it.

## Failures and limits

| What happens | What follows |
| --- | --- |
| The first device is killed while it copies, or the values and orphans pass the quota. | It drops the draft, and is back in the former identity. |
| The draft's data folder is lost. | The device fetches the former journal again, and `succeed` copies it again. Until then `wait` does not end. |
| A further device's saves do not fit. | They stay pending. Its deletes get room first, and orphans last. Delete some values, and run `succeed` there. |
| A copy did not fit under 0.8.0, and left its chunks. | Its device makes a deleted value of them, which the next compaction frees. |
| A device has an open cancel as it joins, or as it copies in part. | Each `sync` fails until the former mailboxes have its objection. Only another device can commit the cancel. If it may be too late, each `sync` fails until the owner abandons one of the two identities. |
| The owner abandons the successor. | The device is back in the former identity, with the operations that were open there. |
| A device hears, before it copies, that it was removed from the former identity. | Its pending saves may be a thief's, so they become orphans. |
| A thief succeeds. | He has what he could have exported. Live guardians still recover the owner. |
| A joining device has over 32,768 keys that the successor lacks. | It plans their copies in one step, which needs one long wake. |
| The first device is lost before its mark has left. | The others copy only when told to copy in part. Its pending saves that had not left are lost with it. |
| Two devices copy the same value at once, or it was an orphan first. | It counts twice against the quota until compactions have dropped one. |
| A device has not woken since the week after a copy was made. | Compactions leave that copy, and earlier saves of its log, until the device wakes or is removed. |
| A device was removed from the former identity. | The successor's devices go on revoking its seats as a guardian. |
| The successor is deleted. | A device that has abandoned the former identity erases that too, with its other abandoned successors and drafts. One that still keeps it can go back with `abandon`, or erase it with `abandon --former --partial`. The former guardians keep theirs until they resign. |
