# What a phone may show and keep once its vault is suspected

**Decision:** a suspected vault signs nothing, erases no key, and shows no value, epoch or roster
until it has a new seat. Separate calls read its data out and say that it may be stale. The vault's
file is told from a copy only by what a change of metadata leaves alone.

## Views that went back

0.5.0 gave up a copied vault's seats. A record with no seat was left as it was. So a home copied
while its device was removed, and put back after the device had returned, said `removed` and showed
the older value. Reading the other calls showed that the promise had been kept only for values and
`view`. `status`, `health`, `holders` and the exported chain showed whatever roster the store held.
They did not make the vault remember it either, so an old data folder could pass as current.

Now each record of a copied vault is marked stale, seat or no seat, and every call that shows a
roster goes through one check, which also puts the epoch in the vault.

| When may a stale phone show an epoch again? | Verdict |
| --- | --- |
| Once it has synced with a peer | The peer may be a relay that was put back too. |
| **Once a seat that it took afterwards is in the roster** | That commit is later than all that it can have shown. |

| What does `status` say meanwhile? | Verdict |
| --- | --- |
| An error | Apps and scripts learn the phase from `status`, and need it most just then. |
| Epoch 0 | That is a view going back. |
| **No epoch and no members** | It changes the field's type, which the changelog says. |

`status` binds the epoch but not the settled facts. A guardian that has shown settled facts gives no
receipt, after losing its data folder, until it has a quorum's receipts for them again. Apps call
`status` all the time, so binding them there would make that wait common.

### Wrong guesses

- Marking the record was not enough. A copy from when the phone was invited again retired itself
  at once, on the old roster in its own store, and said `removed`. The test that puts back a copy
  from each phase found it. A stale record now retires only after a peer has sent all that it has.
- A call between a new seat's commit and the next duties saw `active` with no roster. The hostile
  simulator found it in 16 of 1,500 seeds of the kind `disks`.

## Telling a file from its copy

Where Rust's standard library gives no birth time (musl, Android), 0.5.0 used the change time of the
folder's lock. So `chmod` cost a phone its seats, and so did an update that began to give births.

| Evidence | Verdict |
| --- | --- |
| The inode alone | ext4 hands a freed inode out again at once, so a folder that is deleted and copied back can match. |
| A change time | Any change of mode, owner or label moves it. |
| Blocks allocated past the file's end, which no copy keeps | Not tried. A file system may drop them by itself, which is the same false alarm. |
| **The inode, the birth time from `statx`, and the generation from `FS_IOC_GETVERSION`** | Chosen. Each of the last two counts only if it was known at the write and is known now. |

Android is not asked for `statx`, since before version 11 its filter of system calls kills the app.
Apple's birth times can be set by any program, and APFS does not use an inode twice. None of this
has been run on a phone.

Format 1 does not say which of its two times it holds. Such a file is taken as the original if the
time is the file's birth, or else the lock's birth or change time while the file was not written
before it was born, as a copy that keeps times is. Two copies of a format 1 file can pass, both only
on the very same inode: one where no birth time is told, and one of the file alone, made without its
times, if the file and the lock were born in the same tick of the clock.

## Erasing nothing

A false alarm on all of an identity's phones used to destroy every key. The keys of lost seats now
stay until the phone has a new seat, and a device still opens key shares with them. So it can fetch
and read its data even if its data folder is gone as well.

No call makes a suspected vault sign again. Nobody can know that it is the newest, and a guardian
that is wrong about that can cause two commits.

## The bindings' vault

The sample vault for Android could not notice a restore, and iOS does not promise to leave a file
out of backups.

| Option | Verdict |
| --- | --- |
| A witness file in the home, beside the app's vault | It cannot tell a restored home, which must cost nothing, from a restore of both. |
| Make `copied` a required field | It breaks programs, and gives them no way to know the answer. |
| **The library's own file, encrypted under a key from the app** | It notices a copy, and a backup of it gives no key away. |

An app that passes both its old vault and a key has the blob moved, and its own vault emptied.
