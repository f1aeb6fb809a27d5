# A write lists what it cannot descend from

**Decision:** no save descends from another device's pending fact, and no note descends from a large value. A write replaces those by listing their hashes. This changes R1 and R5.

## The problem

Descent did three jobs at once. It replaced a value, it settled all that came before, and it made a replica wait for all that came before.

- A sleeper's edit of a key that a thief had written [settled the thief's whole log](bugs/sleeping-device-settles-thiefs-write.md).
- A sleeper's edit settled a snapshot's save that [a joined stretch hid](bugs/joined-stretch-hid-a-later-save.md).
- A delete of a film [held up every later note](bugs/note-waits-behind-film.md), and for good if the guardians had no room for the film.

[Doubting](doubted-facts.md) had narrowed the first to edits, with three exceptions. [Upholding](upheld-facts.md) had lost data beside a device of 0.8.0.

## The argument

- **No acknowledged save is lost.** R4 acknowledges a fact by receipts, and R9 to R11 keep it by closings. Neither needs a later save to descend from it. A base still names all that its closings do.
- **Nothing of a removed device settles through a save.** A save names only what is settled already, or its own phone's.
- **A list hides nothing that is yet to come.** Nobody can know a hash before its fact exists.
- **The state follows from the settled facts alone.** A write is replaced in a view if a write of its key in that view descends from it or lists it. So a write lists each pending write, and not only a log's last: any of them may settle without the later ones.
- **What is given up.** A save can be acknowledged before another device's that its app had read. That was already so with one relay down.

## Options

The model is `tests/agreement/descent.rs`. The design's version had 75,182 states.

| A sleeper's edit | The model finds |
| --- | --- |
| Descends from what it replaces, as up to 0.9.0 | A write from after the removal settles. |
| Lists only the last write of each log | A replaced value shows. |
| Lists a range | A value is hidden that the sleeper never saw. |
| Lists each hash, and a reader of 0.9.0 looks | A replaced value shows. |
| **Lists each hash** | Nothing |

For the film, putting the delete into the bulk lane also worked, and took a metered upload from 10 MB to 1.4 KB. But that delete waits with the film, and the same for a put lost a moved value and broke four tests.
With a list no value changes its lane. The film is still uploaded, and still holds up that device's later large values.

## A list counts as parents did

- **A parked write's** list orders it after the write that it names, as its parents did. A current write's list ends a parked orphan.
- **A lost write's** list replaces nothing unless that write turns up. It then counts, also if a later write has dismissed it, so a read heeds the lists of replaced writes too.
- **An orphan's** list hides only other orphans.
- **A write carries on only its ancestors' lists.** The first idea was to carry on every list that it holds, as it does with stretches. That needs no change to compactions. But a sleeper would then vouch for a thief's list, and hide an acknowledged value that it had never seen.
  So a compaction keeps a replaced write while only its list hides another. That takes three devices in a race, and ends once the hidden write is dropped or the key is written again.

## Left: a successor's pass

[Grounds](firm-writes.md#grounds) have since ended this. A mark descended from the other devices' pending marks and copies that it relies on, and a copy from the pending writes that it follows. Neither of two cures was built.

- The pass copies at once, and its lists and mark wait until those are settled. It must then store them, or run again. Running again reads every key in each wake, and copies what a thief has saved in the former journal meanwhile.
- The pass relies only on what is settled or its own. A joiner then waits until the founder's films are acknowledged, or copies them twice.

## The history

A write that lists another may have fewer ancestors. The history therefore passes no write that another branch's next write lists, and begins with the current values.
A page used to find its start by a binary search on the number of ancestors. It now goes on where the last page ended, and after a restart it passes the earlier pages again if the key has several branches.
A rank in each write would have kept the search. But a thief could then make a branch's ranks fall, and so have pages repeat for ever or skip his victim's values.

## More than a list holds

A hash takes about 45 bytes, and holders know a delete by its size of up to 2 KiB. So a list holds 38. At first a write just left out the oldest pending writes of another device, and descended from its own.
The 39th draft then showed beside the edit if it settled without the later ones, and a note over 39 stuck versions of a film held up all later notes.

| Option | Why not |
| --- | --- |
| Descend from the rest | The thief has his way back, with 39 writes. |
| Refuse | One device's autosaves block the others while the guardians sleep. |
| Longer lists, or shorter hashes | It only moves the bound, and each later write carries the list on. |
| A range that counts once its author has outlived that seat | A recovery ends both seats at once, and the draft shows. |
| A reverse hash chain, so that one token covers all earlier writes | It adds 16 bytes to every write, for a rare case. |
| Earlier deletes of the same key, with 38 hashes each | One that settles alone deletes a value that nobody deleted. |
| **A rider for each** | Chosen. |

A rider is a delete of a reserved key that is named after one write. It needs no new format and no new index, and is written once: the next write stops at the first rider that it finds.
A read looks for riders only if a key still has several current writes. A rider counts only below a write of that key, so one that settles alone hides nothing.
It costs about 200 bytes for each pending write past the 38th, until a compaction. In a full journal it takes the room for deletes, and a delete whose riders do not fit there is refused.
The model has no bound on a list, so it is of this rule and never was of the first.

## Earlier releases

| Question | Choice | Why not the other |
| --- | --- | --- |
| How is a hash encoded? | As an empty stretch, which 0.9.0 stores and passes over | A new field takes 11 bytes and not 45. But 0.9.0 would count the whole write as unreadable, and guardians of 0.9.0 cannot be stopped from recovering to such a phone. It would then lack an acknowledged save, also after its upgrade. |
| How does a device say that it reads lists? | By one more byte in its seat's card. An earlier seat uses a letter. | With letters alone, an acceptance or a request would not show its release, and a sleeper of a new identity could lack a letter. |
| When do lists stop? | Never | A thief could seat a phone that has not said so, and make the sleeper's edits descend again. |
| When is an earlier release refused as a further device? | Once a list may exist | An only device knows whether it has made one, so until then it can still add an old tablet. |
| And in a recovery? | Never. It gets the seat, and guardians keep back its key shares until it says that it reads lists. | Guardians first refused a request with an old card. That refused a phone which had asked and then upgraded, and the whole rule was reverted for it. A requester can say nothing before it has its seat, and a new request would begin the waits again. |

A phone of 0.9.0 that waits for its shares cannot say why, since it knows nothing of this.
It can still get the keys in two ways: a quorum of guardians of 0.9.0 recovers to it, or a device adds it before it has heard that the last other one has upgraded. It shows a listed value beside the new one until its upgrade.

Until every device has upgraded, an edit descends as before. A save of another key never does, so doubting is gone in any case.
The refusal after 32 lost sittings used to wait until each device had heard of the new key. It now waits only for their upgrade.
