# An independent review of the core

The simulators crash, cut and corrupt, but every phone in them runs honest software. So
`kinfold-core` was read from end to end by someone who had not written it, asking what a stolen
device, one guardian or a relay can *sign or send*, and whether the manual's claims survive that.

## What was looked for

Lost acknowledged data, a wrong or backward view, a second commit, a blocked recovery, a leaked key,
a panic or a `Disk` error from a peer's input, and growth without a bound. The reading found no
second commit, backward view, key leak, panic or `Disk` error. That is an argument, not a proof.

## What was found

Each row has a test that failed before its fix, in `src/journal/tests/liars.rs` or `tests/node`.

| Who | Could | Because | Now |
| --- | --- | --- | --- |
| Thief | **Void every recovery request**, with one automatic commit each. | Used seat keys and phone keys shared one table. A seat's own key must consent, but its phone key is any 32 bytes: so name the request's key. | Two tables. |
| Thief | **Deal again and again with no new yes**, on the device that made the last guardian change. Each deal voids all requests, and can wrap junk in place of the data keys. The same for compactions. | A yes outlasts the prior state, and also outlasted its own win. | Replicas refuse a question that has won. |
| Thief | Fill all 768 branches at once, so that a recovered device could never write its base. | While a closing waited for one head of a log, any fork of that log could use the reserve. | Only holders and a phone's own relays may use it for that. |
| Thief with a yes | Name the logs of a device still to come in a compaction, so that a lying peer could strip its later saves. | Nothing checked the seats. | Refused. |
| Replaced guardian | **Stop the journal for good**, years later. | It still has its key, and two closings for any old epoch stopped a replica. | Only a current guardian, or a real second commit, does. |
| Anyone | Hand in statements with no access. That was the replaced guardian's way in. | The closings of a rival commit were stored before the commit was checked. | It is checked first. |
| Any member or relay | Keep a phone from fetching from anyone else. | An empty `Facts` message counted as progress, and a phone pulls from one peer at a time. | While another peer has an offer, only new facts count. |
| Guardian | Add 768 rows a message, outside every quota. | A closing that was signed again left its awaited heads behind. | They go with it. |
| Guardian and device, or a stranger on a relay | Store any number of proposals, which are all read into memory together. | An approval lifts a device's quota, and approvals can be changed. | 176 in an epoch. |
| Nobody | Make a device's flush fail, before it could replace its key. | It owed a base and had used up its logs. | It leaves the base to its next key. |

The first two are one mistake: a check was added for the case in mind, and its neighbour was not
tried. Consent was added so that a thief could not seat a request's key, and the phone key was left.

## Were failing checks loosened?

Every change that removed a line from an existing test or checker, up to `69bb98c`, was read.

| Commit | Change | Verdict |
| --- | --- | --- |
| `fbfa1b1` | A seated phone with an open request need not show a view. | **Hid a real fault. Restored.** An invited phone that also asked to recover was locked out of its data. With the check back, seed 3427 found a wiped device locked out in the same way. The first now works while its request is open, and the second is answered `busy`. |
| `cfc4095` | The fixed seeds went from 200 to 120, with no reason given. | **Restored.** They pass. |
| `b6b3789` | A phone that had ever been a device could show data during its recovery. | **Restored**, except for a phone that is also being added. |
| `b6b3789` | One `busy` anywhere excused endless chatter. | **Narrowed** to the seeds with cramped limits. |
| `381bd68` | The bound on SQLite's log went from 5 to 17 MiB. | The store's rule changed on purpose, but its 4 MiB half lost its test. **Both are tested now.** |
| `b6b3789` | Saves may wait and views differ under a small quota. A device put back at block level is not checked. | Only in newly added kinds of seed. Kept. |
| `b6b3789` | Bytes are checked against 11 quotas, and no longer against `total_bytes_max`. | The old limit was never neared, and the reserve may pass it. Kept, and the manual says so. Nothing checks a relay's bytes there. |
| `b6b3789` | Which recoveries and guardian changes may wait. | Stricter, except that a guardian harmed twice counts as unseated. Kept. |
| `b6b3789`, `fbfa1b1` | Saves of a device that was seated twice may stay pending. | They are orphans by R11, and a fresh save must still be acknowledged. Kept. |
| `b6b3789`, `cfc4095` | Phones do not wake in turn with a pruning relay or a queue of 20 rotations. | New kinds of seed. Kept. A refill with no two phones awake is not covered there. |
| `52adc19` | Ground truth ignores unnoticed rot. | Looser, but right: the fact was durable when the receipt was given. Kept. |
| `bc57343`, `319b9bc` | The full search with one liar moved to the wide runs, and six ballots became five. | For time, and stated in [agreement-model-check.md](agreement-model-check.md). CI only samples the liars. |
| `6884ff2` | A file past the quota, in place of a stream. | Asserts more, on another path. |
| `3803e78`, `6a11c16`, `5ac7de2`, `a3350f9`, `18cbd70` | Set-up and sharper assertions. | As strict. |
| `e14b7b0`, `eb5a3ee`, `3b61a55`, `ed6a3fd`, `e01d6b5` | Signatures, layout and new moves. | No check changed. |

After the fixes, seeds 0 to 4,999 pass under the restored checks.

## What is left

The review also argued for faults that it did not reproduce. These have since been reproduced and
fixed: [a thief who used up the logs](room-for-recovery.md), [a yes that fitted a thief's deal](one-yes-one-deal.md),
[a cancelled compaction](release.md), [a journal stopped by one liar](two-closings.md),
[statements that no bound counted](disk-bounds.md), and [a receipt that was taken back](receipts.md).
The simulator now has [phones that lie](lying-phones.md).
[guarantees.md](../docs/guarantees.md) states each of the rest.

- A thief together with a lying guardian or relay can still fill each guardian's reserve with different
  facts. [room-for-recovery.md](room-for-recovery.md) says what a cure needs.
- A guardian that leaves a save out of its closing can lose it, if only a bare quorum holds it. Two
  quorums of 3 in 5 may share just that guardian. This was argued, not reproduced.

## A second review, of the changes since 0.1.0

Again by someone who had written none of it. The changed rules got [their model checks](rule-changes-checked.md).

| Who | Met | Because | Now |
| --- | --- | --- | --- |
| An owner whose two devices had lost about 46 data folders between them | **No way to save again.** A new key was refused until a guardian change, and still refused after it. | The devices' logs counted against the next generation too. | Two logs are kept for a new seat. |
| An owner who cancelled a guardian change | A compaction that never freed anything. | Its release gave way to every proposal of the epoch. | See [release.md](release.md). |
| An owner who upgraded with a compaction open | It waited for ever, and so did a removal queued behind it. | Guardians are not asked about the old kind. | The device proposes it again. Checked by hand, on homes that 0.1.0 made. |
| Any peer of a phone with over 16 journals | Could list the ids of the rest, and so learn whom it guards. | `Found` named the next journal, whoever was in it. | A phone pages only through those that it would offer that peer. |
| Any peer of a relay | Could set a timer with each `Disown`, with no channel to bound them. | An unknown journal asked for commits. | No channel, no timer. |

Homes were made with 0.1.0's program: two compactions, a recovery, 75 logs in one generation, a
guardian change with two yeses, a queued rotation and a pending save. They opened whole, also after
a kill at a write or sync of the first start. They took saves, refilled wiped relays and phones,
finished both operations, and recovered with the history intact. That was done again once the
index and the store's files had changed, with 3,036 keys and 18 kills. Past 48 logs a device that loses its
data folder cannot save until a guardian change, where 0.1.0 let it.

Looked for and not found: a counter that drifts or a timer that spins in `pace.rs`, and a guardian
change that starves. Only a release or a withdrawal is proposed unasked, each at most once for a
compaction or a change. An app that rotates on a second device faster than guardians answer would starve one.

| Test or checker | Verdict |
| --- | --- |
| `a_recovery_goes_round_a_mailbox_that_compacted_early`, renamed | **Had stopped testing a refused run. Restored** with a bad signature. No other mailbox test fails when that line is taken out. |
| `a_wiped_phone_or_relay_is_refilled_and_then_falls_silent` | **Compared hashes, and no longer bodies. Restored.** |
| `two_closings_of_one_guardian_stop_the_journal`, removed | The rule changed. Its case, a second closing after the commit, is **tested again**. |
| `a_yes_is_spent_once_its_proposal_has_won`, replaced | Stricter, but had lost the proposal's own win. **Restored.** |
| The oracle in `merge.rs` | Follows the new R3, and is still exact. |
| The simulator's `words` and `calm` | Stricter. An honest guardian's two closings are still caught as they are sent. |
| Its count of a relay's bytes skips one that is down | A new check, made as soon as that relay is up. |
| Its dice changed for every seed | No test pins a seed. Earlier clean ranges say nothing of this code. |

## The store's side files

`store-recent` and `store-bulk` were tested only with kills, which leave the page cache, so no test
could see a missing sync. `tools/check_power_loss.py` traces a real writer through six kills. After each
write or sync it builds a folder from what was synced and a random part of the rest. It catches each of the
two files' syncs, each of their folder syncs, and the rewrite after a kill, when that is taken out.

Both new files were sound. The two faults that it found are in 0.1.0 too, and take a kill and then a
power loss during the next start. After the fixes, 600 seeds pass: 92,995 folders from 4,723 commits.

| Found by | Fault | Now |
| --- | --- | --- |
| Seed 31 | A commit was killed before its sync. The next start sealed the log, and the seal reached the disk without the frames. **The repair then trusted no row,** so pending saves were lost. | The log is synced before it is sealed. |
| Seed 60 | A repair was killed before it had synced the new database's name. The next start removed the old log, and only that reached the disk. It takes a file system that reorders names. | The folder is synced first. |
| Reading | The same for the last rename, after which later commits would go with the log. Not reproduced. | A repair marks the folder, as a write does. |
| Reading | With `store-bulk` left out of a backup, a guardian opened as whole and gave receipts, until the scrub came to a large value: up to 30 days. | The first write after an open checks the file's length. An idle start pays nothing. |
| Reading | A scan read one more row for each recent delete in its range. The scrub asks for 8, and could get a thousand large ones. | It reads on only in place of deleted rows that it meets. |

Left: a bad sector anywhere in `store-recent` drops all its records, which the vault notices. A
`store-bulk` of the right length from another time is noticed only when a value is read. The tool takes
sectors to be written whole, as SQLite's settings here do, and does not model the vault or a sync that fails.

## Were the last checks loosened?

A third reader went through the tests and checkers that changed late in 0.2.0.

| Change | Verdict |
| --- | --- |
| `words` counts a guardian's own closing before it has been sent | **Looser for every seed, though only the smallest windows need it. Narrowed** to `narrow` seeds. |
| The simulator's set-up stops waiting for silence after 600 s | **Looser for every seed, and for `fleet sim`. Narrowed** to lowered link or channel limits. |
| Ground truth is also read from rotten, resigned and lying phones | As strict. It reads the synced disk more often, and adds only facts that were there. |
| A `done` on a device put back at block level is no removal | Looser, but right: the phone reuses the operation's number. Only calls that a harm overtook are excused. |
| A relay's bytes are not counted while it is down | As strict. They are counted when it is up again. |
| `liars` seeds allow 17/8 of the bytes of facts, and a larger last statement | Only in that new kind, and no more than [limits.md](../docs/limits.md#disk) allows. |
| Holders open once before their first backup | Drops a copy from before the phone had a key. That is a lost phone, which `lose` covers. |
| `tests/cli/damage.rs` has a new set-up | Stricter. It now fails unless some page is first read on going online. |
| The half-moved log is set up with 64 rows of 16 KiB | As strict. `strace` shows the write to the database failing in all 8 rounds, as intended. |
| `tests/node/disks.rs` compares facts and commits | As strict for a phone. A relay's bytes may differ by 2,000, with values of 81,000. |
| The oracle in `merge.rs` leaves out heads of removed devices | Follows R3, and is still exact. |
| The promise check carries yeses over an upgrade | Looser, once for each request that was open then. It knows a request by its asker and subject, so it would not see that one being dealt again. Kept. |
| It waits for equal receipts before leaving a guardian alone | Stricter in the calm. A device whose only peer lacks receipts is no longer tried. |
| It takes recovery links from a quorum | As strict: three must answer, in place of one that may have failed. |

With the two narrowed, 1,500 `honest` seeds pass, 2,000 `narrow`, and 400 each of `liars` and `disks`.
The planted `skip-take-over`, `receipt-before-fsync` and `acknowledge-at-two` are still caught.

## A review of the changes since 0.2.0

By a reader who had written none of `4d24fc9..d401de1`. The faults were all in [orphans](orphans.md), which no release has.

| Who | Met | Because | Now |
| --- | --- | --- | --- |
| An owner whose other device had just replaced its key | **A newer value replaced by a repeated orphan.** | The value was from a former seat, and only a pending base named it. So it did not count, yet the copy descended from it. | All that the copy would descend from counts. |
| An owner who found a stolen phone and invited it back | **The thief's deletes applied.** | Accepting the same invitation again kept the first note, and a thief can make or guess the invitation. | The last acceptance counts. |
| A phone with many small orphans | All their copies in memory at once. Read, not measured. | Only chunks were announced as they were made. | Every copy is. |

Looked for and not found:

- **A signature that the old check judged differently.** Both compare R's bytes with the canonical bytes of
  the same point, and parse s and the key with the same code. Nothing is checked in batches.
- **A missing migration.** With no `Awaited` row, nothing is repeated. The awaited heads of closings are where they were.
- **A lost failure of an early sync, or a receipt, vote or view ahead of its sync.**
- **A break between versions.** The promise check, with 3 relays, 2 identities and 40 s of faults, passed once each with phones
  of 0.2.0 on new relays, with the reverse, and over an upgrade. An old phone answers a request to gather with a ping, and ignores it.

Left: an echo's time past 100 ms counts as waiting, so relays that are further apart than that always gather.
A wake that runs out of time still reports success if its last sync then fails. What it fetched is fetched again.

| Test or checker | Verdict |
| --- | --- |
| `judge_orphan` in `odd_scripts.py` | Stricter for a phone with two seats, which had been excused. **Looser for one that was added once,** unless it had logged its commit strictly before the save. **Restored.** Excusing saves from before the invitation follows R11. It could not tell 0.2.0 from this code, and with `--returning` it can. |
| `a_node_that_is_behind_slows_its_peer_and_loses_nothing` | Stricter for one connection, but **no test was left for `inbound_bytes_max`. Restored,** and it fails with that bound taken out. |
| The gate's test of its rounds | Stricter for very late echoes, but **had lost the barely late ones. Restored.** |
| `int(bytes)` in `check_history.py` | As strict. It raised an error on `10.0`, and the parser refuses a fraction. Nothing else in its logic differs from the original. |
| The parser's messages | As strict: the same input is refused on the same line. One message is checked further, and one case is new. |
| `liars.rs`, `thefts.rs` and their set-up | As strict. Helpers moved, a field was renamed, and the roster gained a friend. No assertion changed. |
| `tests/node/orphans.rs` | As strict. Saves moved to after the acceptance, or the new rule would have passed over them anyway. The thief's case now also covers a phone that never heard of its removal. |
| `World::step`, `expect_frame`, `local_fleet.sh` | As strict. Frames pass each other only in tests that ask for it. |
| The promise check | Stricter: two more checks and two more faults. Its default of 2 relays is unchanged. |
| `slow_relays.sh`, `overload.toml` | A measurement, not a check. The scenario changed only in a comment: a ninth host brings 200 more guardians, and a link now carries both directions. Figures from before and after do not compare. |

## A review of the changes since 0.5.0

By a reader who had written none of them. The reading covered `wire.rs`, `sync/`, `relay/`, `node/sync/` and the depot. It found no lost
data, wrong value or panic. Each fault below has a test that failed before its fix.

| Who | Met | Because | Now |
| --- | --- | --- | --- |
| Any relay or listening phone | **Hundreds of MB of memory for one frame of 1 MiB,** from any stranger. | Wire 3 decodes a frame whole. A message can be one byte, and takes over 256 once decoded. 0.5.0 decoded one at a time. | A frame has 8,192 messages at most. |
| A guardian with one bad relay | **It never fetched from the good one,** so it never gave a receipt. | The bad relay ended each answer with nothing, and asked to be asked again. It then got the journal's turn back, being first in the list. Its answers about another journal also counted as progress. | A peer whose second answer in a row brings nothing gains no time, and goes last. |
| A newcomer at a busy relay | **Its copy stood still for 45 s** after one turn of 3 s. The promise check's seed 1002 under `--narrow` missed its 120 s. | The wait after `busy` doubled with each refusal, and the end of a turn counted as one. So "stay away for 3 s" became 30 to 60 s. | A turn that brought something resets the count, and a longer wait that a peer names is not doubled. |
| An owner who deleted their identity | **A full relay kept the data for good** (`deletes` seeds 418, 617 and 691). | It had no room for the commit that would have freed the rest, and the phones' monthly visits kept the mailbox alive. | It forgets the mailbox when a member asks for commits only. |
| Any relay | An entry in memory for each phone that had ever had a seat, even after the mailbox had gone. | Its list of a phone's journals was trimmed only if that phone asked. | A commit takes those who leave off their lists. |
| A phone that dialled a relay as it started | **30 to 90 s without that relay.** The promise check waited 58 s in seed 1009, and passed. | A relay whose disk was not yet open sent the same alert as one with a crowd. | It closes the connection, and the phone dials again at once. |

The relay's line, the pushes' turns and the handling of forks beside forgotten facts came later, and were read too. No lost wake-up or wrong answer was found in them.
The depot could also delete its last segment just as another thread began to write there. That was read and not reproduced, and it is fixed.

Left:

- A bad relay can still slow a copy by serving a piece every few seconds, and can keep a `sync` from reporting success. [guarantees.md](../docs/guarantees.md#who-can-do-what) says so.
- A phone remembers 16 heads that it lacks of a journal. If a link that named more is cut just when those 16 have come, another peer can excuse the rest. [That was fixed later](bugs/sync-says-caught-up-without-proof.md).
- A newcomer whose guardian change was cancelled stays on a relay's lists, at about 100 bytes of memory.
- Damage that a relay meets only as it saves a mailbox makes it open its disk again, which cuts every link. Forgetting that mailbox would do.

| Test or checker | Verdict |
| --- | --- |
| `deletes` seeds switched every other checker off 30 days after the call | **Hid whatever came after a cancelled deletion,** which is 67 seeds in 150. **Narrowed:** they stay on until a phone has the end on its disk. The new draws found the full relay above. |
| `wakes` owes nothing from a relay that says it has no mailbox, before or during the wake | Right, since a mailbox is a cache. But it took the relay's word. **Narrowed** to a relay that really holds no fact. |
| `wakes` owes nothing from a removed phone | **Narrowed** to its facts, and to a phone that the waking one's roster no longer lists. Its commits are owed again. |
| `wakes` excuses a pending save that a quorum holds | Kept. The quorum is read from the guardians' disks, and such a save needs no mailbox. |
| `tap::has_summary` leaves out digests and answers with only commits | Kept. The promise is about facts that a peer has named, and neither names any. |
| `Bounded::counted` | Stricter: exact, with unsynced rows. But it now checks the simulator's depot. The real one's count is checked in `tests/disk/depot.rs`. |
| `truth::holdings` takes a store that it cannot read for empty | Kept. It reads a copy without rot, so that is only a disk of the other kind. |
| `waits::dropped` | New, and sound. It counts all that a newcomer has ever held, since a leaver cannot know of a later wipe. |
| `words` follows a closing's ancestors, and excuses logs that a base has passed over | Follows R9 and R11, from runs seen on the wire. Kept. It joins the parents of both sides of a fork, as the old check went by positions. |
| The promise check's `--slow` | **Had lost its proof of overload:** in seed 1003 no relay said `busy` more than once. **Restored.** Its relays now have two places at the gate, and the rushes must be answered `busy`. |
| `urgency.rs`, deleted with gateways | Two of its cases still apply. **Restored:** an agreement ends while backlogs wait, and a busy relay is not dialled early. |
| A backlog amid pushes: 360 KB where it was 3 MB | No window of 128 KiB can carry 3 MB in six round trips, so the old figure had to go. **Replaced:** all 3 MB must come, and no later than without pushes. |
| `clogged` takes four dead links, not one | Set-up. One link may no longer fill the gate, and the assertions are the same. |
| Uploads to a relay with one place need no `busy` | Uploads no longer pass the gate. The deadline is the same. |
| Idle frames under 256 bytes, not 64 | A question now carries its tags. The test also requires that nothing but comparisons is sent, which is stricter. Kept. |
| The peer that offers facts and sends none | As strict for what it does, but wire 3 gave a liar another way. That is the second fault above. |
| A mailbox prunes again only after the whole roster has woken | A mailbox that starts again no longer knows what members hold. Kept. |
| `room.rs` starts its 46 logs by wiping folders | As strict. Replaced keys' logs now retire, so the old set-up would have tested nothing. |
| `disk/damage.rs` | Stricter about what a salvage names. It **had lost each page's last bit, and a log damaged while open. Restored.** A flip in an inner page now costs all rows below it, which the test says. |
| The kill test's "the log exists" | **Asserted nothing. Replaced:** a small round must leave the tree as it was. |
| A migrated relay holds "over 10,000 bytes" | **Weaker. Restored:** its count equals its rows, for every fixture. |
| `health` and `seats` tests | Silence shows sooner. A sleeping device's month is counted from its last proof, which is now newer. Day 45 is **checked again,** and must say "unknown". |
| The thief's recovery calls `disown_pending` | As strict, but nothing tested that the phone is refused without that call. **Added.** |
| `old_disks.rs` lets one guardian's `sync` fail | Only with the message that it lacks what it once held, which is true. Kept. |
| A streamed value is there after its vault failed | The manual says that a failed save may have been kept, and the test requires it whole. Kept. |
| A peer that asks without reading | The bound moved into `sync/session.rs`, and **its test was lost. Restored.** |
| The test of posted pushes takes several batches | As strict. The retry must still repeat the first batch, and the three pushes are counted over all of them. |
| The node tests on the one cluster | No assertion changed, and a node's other errors still panic. `convergence.rs` draws delays where it drew an order, which still lets frames of different links pass each other. |
| An agreement amid backlogs sees its `busy` 3.8 s later | As strict. The rotation still has 200 ms, and the backlog must now stay held up for longer. |
| In `moves` seeds, a spare that plays another phone counts as put back | Right: its disk is replaced. Only spares are marked. |
| `wakes` does not judge an upload if its own read finds the mailbox rotten | Right: that read is what emptied it. Only damage is excused, and the wake is not counted as checked. |
| Nor while a relay's word that it has no mailbox is on its way | Right: the phone cannot know. The relay must really hold nothing, and the excuse ends when the frame arrives. It does not check that the relay had held the save, which other wakes do. |
| A new phone is not put back to before its request | Right. That copy has no secret, so it is the loss of the new phone, which the guarantees name. |
| Tests of trunks, echoes, gathering, SQLite's files and the tray | Gone with what they tested. The others that were removed have a successor under another name. |

### The last three commits

| Commit | Verdict |
| --- | --- |
| 3844ea6: a storm's phone may doubt a wiped peer | The old assertion was wrong, and equal holdings are still required. But the new one is **wider than it need be:** it excuses any phone that the storm may wipe, wiped or not, linked again or not. So it would also excuse seed 519, and the node's fix for that seed has no test. Narrowed by hand to phones wiped in that storm, seeds 0 to 499 and 519 pass, and two of them use the excuse. |
| ec4fb3c: rosters are noted from every phone that takes a commit | Right. The first roster of an epoch still stands, and only committed ones are noted. A leaver's 30 days may start sooner, but never before the commit. |
| ece5095: `Forgotten` | Bounded: 16 heads in one row of a mailbox, and 16 for each journal on a phone. From an honest relay it names only settled facts, and the shortfall ends when they come from any peer, so no way was found to a false or endless "not caught up". **It left a false "caught up":** see below. |

As of ece5095, `Forgotten` names what was let go, but not the acknowledged saves that came after and wait in the tail. A metered device holds the former and keeps their chunks back, so the tail stays hidden.
In a node test with a 100 KB save and a note in the tail, it said on two wakes that it had caught up, and showed the old note. If the mailbox had not started again, it said `Metered` and showed the new one.
Nothing is lost. The mailbox now names all that was settled, with that story as a test, and the storms excuse only phones that were wiped. Left, by reading only: a phone also keeps just one mailbox's list, so a second relay's shorter one can replace it.

On the release build of ece5095, each run once: the promise check (seed 884101, and 884102 with `--narrow`) found no violation, and the update from 0.5.0 passed.
`tools.faults` (seed 884103) restored all 23,330 acknowledged facts of 540 identities.
