# Old and empty disks

The corner cases and tests of [disks.md](../../docs/protocol/disks.md), which has the main rules.

## R13. A phone never forgets what it said

**Rule.** The phone writes a change to its data folder first, and then to its vault. Only once both would survive a power loss does a statement leave or a call
return. On this page, a **sync** is the call that makes a write durable. If one fails, the phone never retries it: it opens its disk again, as after a crash.

The vault holds the phone's keys and its journals' contacts. For each journal it also holds:

- The phone's vote and closing, and the heads under its receipts.
- With a vote, the proposal and the statements that made it eligible, so that the guardian can still help it to win without its data folder.
  Those stay until so many other guardians have closed the epoch that any quorum includes one of them, who knows the winner.
- The tips of the phone's own logs, and the view and epoch that it last showed.
- The genesis, until a quorum holds it.

**Tests.** `a_fault_at_each_write_in_turn_loses_nothing_and_stops_nobody`, and the simulator's `words` checker.

### The vault's log

A small change, such as a save, a receipt, a vote or a view, syncs only the vault's file and its name. The store commits it without a sync, and gives the phone a **redo**: the
rows of that commit, and a checksum of all that the store held before. The vault then appends one **entry** to its **log**, with the redo and what it must remember.

- As the phone opens, it gives the store each redo in the log. The store takes one only if it is exactly as it was before that commit. A store that still lacks
  a change after that is behind (R14).
- The store is synced before the log is emptied. The phone empties the log by storing the whole vault. It does so when the log is full, when it makes or erases a key,
  in a move, and once it has cleared dropped data from its files. That also replaces the key that encrypts the entries, so no erased value can be read from them.
- Each entry is written twice, in different blocks, and never over an earlier entry. A flipped bit or a torn write therefore costs nothing.
- The log never ends at an entry that cannot be read: the opening fails. It goes on only if that place has become a [bad sector](../../docs/limits.md#scrubbing-and-repair),
  and the file's name shows that no finished write lies there.
- An app's own vault needs no log. Without one, each change syncs the store and then stores the whole vault.

**Example.** The power fails after a receipt has left, and the store loses the facts under it. The next opening puts them back from the log.

**Tests.** The model in `node/env/binding/log/`, and `a_cut_at_any_call_costs_no_save_and_what_a_wipe_or_restore_then_takes_is_reported`.

Each sync ends in a flush of the drive's cache. Android's file system sends none for a file, so there the phone also changes and syncs the
file's folder, which does. The phone does that after each write to an app's own vault too. For example, the vault's first half is in the flash before
its second is touched, so a power cut cannot tear both. The test is `a_cut_leaves_the_vault_its_last_blob_or_the_next`.

A failed write stops all of a phone's calls. So a phone takes no chunk of a large value from a peer while its disk has under 4 MiB free, and its wake reports `DiskFull`.
Under 1.5 MiB it takes no small facts of other people either. If an agreement or a repair waits for the journal's facts, only chunks have a bound, of 256 KiB. It asks again as soon as it has room.

### A change that the vault never had

A crash between the two writes leaves a data folder whose last change is not in the vault. That folder may come back from a backup after the phone has signed something else.
So a folder that is older than the vault gives up what the phone may never have said:

- What its last change signed, with any commit that holds it. If damage has taken its note of that change, it gives up the phone's receipts too.
- The phone's handovers, and its votes, closings and key shares beyond the folder's last commit.
- A genesis that is not the vault's.

A folder of 0.6.0 or earlier does not say what its last change signed. It keeps an earlier closing only if it holds all that the vault vouches for, and the closing names each of those facts that may have existed in its epoch.

What the phone really said comes back from the vault or from a peer. The model is `tests/agreement/folders.rs`.

## R14. Catching up

**Rule.** A device's vault remembers each view before it is shown, and at the latest when the wake that brought it ends. So a disk that fills up afterwards still serves reads.
If the data folder is damaged, or older than the vault, the phone keeps what still verifies and fetches the rest.
Until it holds all that the vault remembers of a journal, it is **behind**:

- It shows no view of that journal. A guardian gives out the votes and closings in its vault, and signs again once it holds the commits
  and all that it has vouched for.
- A device answers `busy` to reads and saves. A compaction may have dropped a value that it had shown, so it also waits for the writes that replaced such values.
  And it asks a peer for its own pending saves. Then it reports those that are gone as lost, and saves to a fresh log.
- A guardian that is still behind after a fetch names the heads that it needs. If a device lacks them too, it shows the owner that the guardian
  needs a new seat. Until then that guardian counts as failed.

**Tests.** `tests/node/behind.rs`, and the simulator's `forward` checker.

### What cannot be read

A read error fails its call. Only after [four openings and two minutes](../../docs/limits.md#scrubbing-and-repair) does the place count as a bad sector. Setting the clock does not shorten that.

The repair then goes on without that page, but **sets it aside**: nothing overwrites it, and each opening, wake and scrub tries it again. If it can be read, the phone takes its facts back, as from a peer.
It gives the page up once it lacks nothing that it has saved, shown or vouched for.

A repair never gives up both copies of something that it cannot read, nor the only copy of a file of which it can read nothing. Calls then fail for as long as the error lasts,
and name the file. If it never ends, replace that file with a copy that has zeros for the unreadable parts, as `dd conv=noerror,sync` makes. Or remove it, and the node fetches what its peers have.

**Example.** Ann's memory card answers no read for an hour. Her app shows an error for that hour, and then has all its saves. The tests are in `tests/disk/unreadable.rs`.

### Repairs

**Invariant.** A repair deletes no sound row, and saves nothing again by itself. Each sound save ends up acknowledged, replaced by its user, or listed as an orphan.

**Rule.**

- A device writes each run of its main lane twice, in one commit, and drops the **second copy** once the run is acknowledged. No page of the store, and no block
  of up to 16 KiB, can take both along. A commit returns only once both are on disk, so a full disk fails it. A repair mends one from the other, and needs no peer for that. A pending run that lacks its second copy gets one: after a repair, or when a peer gives it back.
- Rows that follow a missing one are **parked**, and are taken in once a peer has supplied it. A large value's first chunk names the value's parents, so the value is parked whole.
  If a parked batch lacks a chunk, its deletes are lost with that value, and its other puts can only become orphans.
- The device's own parked writes count as pending, since a quorum may have them. Reads leave them out, and `status` has `parked_saves_wait`.
- To find out whether a quorum has them, the device saves an empty fact in their lane. The receipts for that fact bring all that a quorum holds there.
  The writes that are still parked then become **orphans**. In a draft, or if the writes' seat has ended, no receipts can come. The device then makes them orphans without saving the empty fact.
- Such an orphan shows only on its own device, after its key's other values. It replaces nothing. It ends when its key is written again, which keeping and discarding do.
  If the missing fact turns up, it is an ordinary save again.
- A plain save of a key also replaces the device's parked writes of that key that are not orphans yet. A conditional one leaves them alone.
- If a key has two parked writes, and undamaged runs show that one replaced the other, only the later becomes an orphan. Each write also lists its device's
  pending writes of that key in other logs. So the device can tell which came later even if the runs between them are lost.
- Parked rows go with the next compaction after the last orphan among them has ended.

**Example.** Damage hits one copy of the second of five pending saves: all five are acknowledged. If it hits both copies, the first save is acknowledged, the second is
reported as lost, and the last three are orphans until `kinfold orphans --keep`.

**Test.** `tests/node/repairs/seeded.rs` checks this against a model of what the users did.

## R15. A lost or stale vault is a lost seat

**Rule.** A vault that was put back from a copy is **stale**, since it may have forgotten a vote. So its seats' keys never
sign again. The phone tells each owner so, signing with the key that it connects with. They can give it a new seat by a commit. Until then it shows no value, epoch or roster, since it cannot know what it
has shown before. It erases no key, so a device's data can still be read out, marked as stale.

The library's vault notices a file copy. It holds the inode, birth time and generation of its own file and of its folder, and no copy can choose those.

**Test.** `no_copy_or_link_signs_from_an_older_blob_or_costs_a_live_vault_its_seat`.

### Other kinds of copy

Each write renames the vault's file, and the name counts the writes. So a backup that is unpacked over the folder adds its old file beside the live one, and does not replace it. If the name counts more writes than the file holds,
the vault is stale too. A copy goes on in a new file, and never writes to the log that it found. The new name is synced before the write counts.
If the phone is killed between the two, its next opening syncs the name. The test is `an_entry_has_its_name_on_disk_before_it_returns`.

Some file systems use a freed inode again and report neither a file's birth time nor its inode's generation. A copy could pass there, so the phone refuses to create an identity,
accept a seat, recover, replace its key or move in. The test is `a_vault_that_could_not_notice_a_copy_takes_no_new_seat`.

Nothing can notice a snapshot of the whole disk from inside. So a phone also asks its peers:

- It fetches before it signs.
- It votes only once each mailbox has answered or failed, or 5 s after the first has answered.
- If a peer has a statement or fact of the phone's own that the phone does not remember, its vault is stale.

A stale vault does not know the seats that its phone took after the copy was made. So on its next 30 days online, the phone asks every relay, and
each phone that it meets, which rosters and proposed guardian changes name it (`Seek`). For each seat that its vault lacks, it signs that the
seat is lost (`Disown`). If the original has answered an earlier report, the peer also names the version that a new one needs (`FoundAgain`).
