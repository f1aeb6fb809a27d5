# A draft's backup holds its values, and no key

**Decision:** a backup is the values as of one moment, under 128 printed bits. A restore makes a new draft, in one flush.
[The format](../docs/formats.md#a-drafts-backup) is in `draft_backup/`.

## The problem

A password manager was written on 0.9.0 as a new user would. Until five friends had joined, all its data was on one phone, and it could not sign in.

## What to keep

| Option | Why, or why not |
| --- | --- |
| Stand-in guardians that the operator runs | They alone would give a draft a second device. But they need a new rule in key derivation and in every proposal, a third save state, and about 250 TB for 20 million people. |
| The draft with its founding key | Nothing can stop two geneses, since they share no guardian. In a trial, a cloned draft that was founded twice gave two identities under one journal id, and both founders lost their seats. |
| **Chosen:** the values alone | A draft has no identity to keep. A restore loses history and acceptances. |

## All or nothing

| Option | Why, or why not |
| --- | --- |
| Save each page as it is read, and abandon the draft on an error | A kill leaves a draft with some values, which looks whole. |
| Read the file twice, first to check it | A stream cannot be read twice, a file can change between, and a kill still leaves a part. |
| **Chosen:** pages wait in an upload's spool, and one call saves them all | It has no state of its own to recover, since a spool is swept at the next opening. Each byte is written twice, and other calls wait during the last step. |

A backup takes many calls, and the app may save between them. Listing the keys page by page then loses a value that is renamed from ahead of the backup to behind it.
So a backup notes the last fact of each branch, and reads each key as of those. The index already keeps older writes, so this takes no memory and no write.

The design had backups of only what has changed. They are not built: a restore would have to know that it has the last of a chain of files, and a whole backup is cheap.

## What a backup may replace

At first, any backup under the same key. So a new phone's first backup replaced the only copy with an empty one, and so did the same phone after it had lost its data folder.

| Option | Why, or why not |
| --- | --- |
| Refuse an empty backup | The new phone saves one setting first. |
| Name the journal in the file | A draft that has lost its saves is still that journal. |
| The phone remembers the files that it made | A list without end, and a write on a disk that may be full. |
| **Chosen:** the file names its journal's tips, and the phone must hold them | One rule for all of those. A restore notes which tips stand for that very file, so a newer file of the old phone stays. |

Two phones that write one path at the same moment are not told apart, and neither are two copies that a cloud service merges.

## A full draft

The backup of a draft at 1,999,971 of 2,000,000 bytes could not be restored under that quota. Each large value had to fit with 2 KiB to spare, which guards against chunks written in vain, and a restore has none.
Also, a large value names the note before it as a parent, for 64 bytes: with all small values first it still did not fit.
So a restore checks only each fact, and saves all large values first.
Positions may still take a few more bytes than they did. A higher `journal_bytes_max` then helps.

A restore that failed halfway had to abandon its draft, and so lost the acceptances of an empty one. It now adds up its facts as it reads the pages, to the byte, and refuses before it saves any.
An estimate would not do: too high, it refuses a brimful backup, and too low, it loses the draft. A draft that has lost its folder also lists its lost saves, and [those lists are weighed too](bugs/restore-that-does-not-fit-abandons-draft.md).

## The key

It has 32 bits of checksum, so a typo is told from a wrong key, and a key is found inside a pasted note. Trying each single change also names the group with the typo.
The header has 8 bytes of the key's hash. They are read only when the first page does not open, so damage to them is never called a wrong key.

## Renewing an acceptance

The same phone gives the same seat and code for a later invitation, so the device need only remember that it has admitted that seat.
`found` forgets expired acceptances, which is just when the owner learns of them, so their ids stay in one row.
Knowing the phone's key would also work across commits, but a stolen phone takes a new seat once its old one is revoked, and would then get in with no call.
A thief who has a waiting guardian's phone and a new invitation can still renew. That gives him one seat.

## Time and memory

`PROFILE=dev bindings/run python backup_timing`: a development build, on 32 cores under a load of about 65, so times vary by a factor of two. No release build was timed.
Each figure is a whole process: the median of three runs in seconds, the worst in brackets, and the peak memory in MB.

| Draft | Backup, program | Backup, Python | Restore, program | Restore, Python |
| --- | --- | --- | --- | --- |
| Empty | 0.05 (0.06), 29 | 0.56 (1.39), 59 | 0.06 (0.08), 29 | 0.69 (0.93), 59 |
| 500 values of 100 KB | 0.39 (0.43), 34 | 1.30 (1.92), 61 | 1.27 (1.46), 40 | 1.80 (2.18), 63 |
| 50,000 of 1 KB | 1.05 (2.10), 37 | 1.39 (1.53), 63 | 2.51 (3.33), 40 | 3.09 (3.65), 67 |
| One of 50 MB | 0.30 (0.33), 34 | 0.57 (0.62), 60 | 0.71 (0.78), 37 | 0.77 (0.89), 63 |
| One of 120 MB | 0.51 (0.66), 34 | 0.86 (0.88), 61 | 1.63 (1.72), 37 | 1.11 (1.40), 63 |

At first the program took each 128 KiB to the node's thread, and so through a flush. Gathering 2 MiB cut its restore of the 50 MB value from 3.01 s to 0.71 s, and changed nothing for Python.
The first benchmark showed 54 MB for every run of the program. That was its own Python parent, whose peak a child inherits.
