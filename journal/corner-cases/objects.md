# Objects

The corner cases and tests of [objects.md](../../docs/protocol/objects.md), which has the main rules.

A relay with a [bucket](../../docs/bucket.md) moves the bodies of large values and old facts into **objects**. A background job, the **haul**, does that for what the
store holds, in [three steps](#an-object-is-noted-before-it-is-written). A service's relay also takes those steps for chunks as they arrive, and confirms them only after the last. The code is in `relay/objects/`, and the tests named below are in `tests/node/wakes/objects.rs`.

## Only bodies leave

**Invariant.** No receipt, vote or commit depends on the bucket, and no phone takes itself for caught up while it lacks a fact.

**Rule.** A run's row stays in the store. In place of each body it has the body's hash, its length and its place in an object. So only sending a body needs the bucket.
If a body cannot be read, the answer goes on without it and without the facts that follow from it. The answer still names all heads that the mailbox holds, so the phone sees what it lacks.
The phone cannot store the receipts for those facts either. But it can tell that they are newer than the ones that it holds. So it does not take the difference for a fork, and uploads no value again.

**Example.** The bucket hangs, and Bob's phone lacks one of Ann's photos. Bob still gets Ann's new note, and signs a receipt for it. His `sync` fails with `Missing`.

**Tests.** `with_the_bucket_down_only_the_values_in_it_wait_and_no_wake_that_lacks_them_succeeds`,
`a_guardian_that_cannot_fetch_the_last_photo_does_not_upload_the_earlier_ones` and `a_removal_that_waits_for_the_bucket_blames_no_metered_link`.

## An object is noted before it is written

**Invariant.** No relay deletes an object that a mailbox names or is about to name. Every other object is deleted in the end.

**Rule.** Each mailbox has a row of **notes**, one for each of its objects. A haul takes three steps:

1. It commits a note of a fresh random name.
2. It writes the object. A write succeeds in an unmounted folder too. So the relay reads the bucket's **marker** before and after it, and then reads the object's end back. If any of that fails, it deletes the object.
3. It commits rows that name the object, but only if the note is still there.

A note is removed once no row names its object, or if step 3 has not come within 20 s. To find stray objects, a haul first lists the journal's objects,
and then reads the notes from a head that the store confirms as current. It [condemns](#any-store-can-keep-an-object) the listed objects that have no note.
It does so whenever a note has gone, the journal has ended or the mailbox is forgotten. A write that got no answer may have left an object too, so a haul looks for that once the bucket has been back for 22 s. The relay that sweeps also lists the whole bucket about every two days,
for objects that a crash or a still later write has left.

**Example.** A relay stalls after step 2. Another one removes the note and condemns the object. When the first wakes, its step 3 fails, and the bodies are still in the store or on the phone.

**Tests.** The model check in `tests/agreement/objects.rs`, `an_object_whose_writer_crashed_or_heard_of_a_failure_is_collected`, and `kinfold fleet hostile --kind buckets`.

## Any store can keep an object

**Invariant.** No store deletes an object that another store needs, if that one reaches the bucket at least once in 6 days.

**Rule.** Copies of a store may share a bucket, and none can tell that it is a copy. So a haul **condemns** a stray object: it leaves a **warrant** for it in the bucket.
Each store **patrols** the warrants every 10 minutes, and more often after its start. It withdraws those of the objects that it has notes of. It deletes an object whose warrant has stood for 7 days.
A deleted identity's objects go at once, whichever store wrote them, since every copy follows that commit.

Only the time between two patrols that both list a warrant counts, by the monotonic clock, and a day at most. The bucket keeps the counts for the next start.
So a wrong clock, an outage or a cut listing can only make the wait longer. A warrant that is left again waits anew.

**Example.** An operator starts a snapshot of a relay's disk for a trial, and bans a journal there. The trial condemns that journal's objects, and the original withdraws the warrants within 10 minutes.

**Tests.** The model check in `tests/agreement/warrants.rs`, `tests/node/wakes/warrants.rs`, and `tools/cases/buckets/`.

## A store deletes only its own objects

**Invariant.** A copy with a new generation deletes none of the objects that the original needs, even if that is stopped or runs a release that does not patrol.

**Rule.** A store gets a new generation when it is copied, wiped or restored. An object's name is a **tag** for the generation that wrote it, and four random bytes.
Before its first write, a generation adds its tag to the bucket's list of writers. A store condemns or deletes an object only in two cases:

- The object has that store's tag. A cell also [inherits](cells.md#a-cell-inherits-objects) the tags of its former disks.
- The marker names the store as the bucket's owner, and the object's tag is not that of another store on the list.

`--mark-bucket` names a new owner, and empties the list. A marker of 0.8.0 names none. Its owner is the relay's folder that was never copied.

A relay of 0.9.0 cannot object. It leaves a **stamp** in the bucket and in its data folder with each object, and deletes nothing while the bucket has a stamp that its folder lacks.
A later separate relay heeds such stamps too, and leaves one that no folder has. So block-level copies on the two releases spare what the other has written.

**Example.** An operator restores a backup for a trial, and bans a journal there. The trial forgets the mailbox, and leaves its objects to the original.

**Tests.** `bucket/tests.rs` in the library, and `tools/cases/buckets/`.

## A lost object costs only its bodies

**Invariant.** A mailbox never sends a wrong body, and never forgets a journal because of its bucket.

**Rule.** The relay checks each body that it reads against its hash. If one is wrong, or the object is missing from a bucket that has the relay's marker, the object is **lost**.
So is one that three hauls in a row fail to read while the bucket answers other reads beside it. A lost object is still tried, and is deleted only once its bodies are back.
The relay then lists the journal's objects and reads any that the listing leaves out. If the lost one is listed, it reads them all. It sends `Wanted`, with the positions of as many lost bodies as it has room for, to one member that holds them. If that one sends nothing for 10 s,
the relay has the connected members ask again, and the next to ask gets the message. In a service, each relay does so for its own links. A metered phone heeds it only while a recovery or an agreement is open, or a small save has been pending for a day. The bodies go back into the rows, and leave in a new object.

**Example.** A relay's folder is put back from last month's backup, and names an object that a compaction has since replaced. No other object can have that name, so the read finds nothing,
and a guardian uploads those 4 MB.

**Tests.** `one_member_refills_only_the_object_that_is_lost_or_rotten`, `a_level_member_refills_a_lost_object_once_anothers_turn_has_run_out` and `a_compaction_gives_room_back_and_a_store_that_is_put_back_reads_nothing_wrong`.

## A pending value that nobody holds is set aside

**Invariant.** A pending value that is lost with its object and on its author fails no wake for good, and returns if its object does.

**Rule.** The mailbox stops naming such a value once its author has asked without it, or has been replaced. It never does so if a guardian vouches for the value, or while the relay is nearly full. A guardian that has lost its copy or its seat does not count.
The rows wait in the mailbox's [tail](sync.md#who-may-read), with all that follows from them. After each question, a haul reads the object again.
The mailbox takes the rows back once that works, or a member has given it the value. They give way only to a refill that has no other room.

**Example.** Ann uploads a photo and loses her data folder, while her relay moves to another bucket. Her `sync` succeeds, and `status` counts the photo's facts as lost.
Once the operator has copied the last objects, she has the photo again.

**Tests.** `a_photo_that_was_set_aside_returns_with_its_object_though_the_relay_has_been_full`, and its neighbours in `tests/node/wakes/lost_facts.rs`.

## Room comes back

**Invariant.** But for those that are condemned, a journal's objects take at most a third more than the bodies that it still has. A deleted identity has none.

**Rule.** A compaction or a deletion drops bodies from the rows without reading the bucket. A haul then condemns each object that no row names. If over a quarter of an object is dropped,
it writes the rest into a new one.

**Example.** Ann's deletion ends on Monday, and her objects go a few seconds later. If the relay crashes just then, the sweep finds them within days.

**Test.** `the_objects_of_a_deleted_identity_go_at_once_and_a_forgotten_mailboxs_in_a_week`.
