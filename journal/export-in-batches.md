# An export syncs once for a batch

**Problem.** `export` synced each file and then its folder. 10,000 files of 2 KB took 12 s, where `cp -r` and one `syncfs` take 0.56 s.
With `--history` it also kept every version and every line of its report: 1.4 KB for each earlier value.

**What must stay true.** A file has no name until it is whole and on the disk. A stopped export leaves nothing but such files.
When the command ends, all names are on the disk.

| Option | Verdict |
| --- | --- |
| Write under the final names, and sync once at the end | A power cut leaves empty or cut files that look whole. |
| Write in a hidden folder, sync, and rename | A kill leaves that folder, with plaintext in it. |
| **Fill files without names, sync once, and then link them** | Taken. Each waits as an open file, so the limit on those bounds a batch. |

`syncfs` also waits for what other programs wrote. So up to 16 files are still synced one by one.
A disk without unnamed files, such as FAT, keeps two syncs for each file.

Development builds, at a load of 35 to 60 on 32 cores, in turns with the copy:

| | Seconds | Against the copy |
| --- | --- | --- |
| Before, once | 12.0 | 20 |
| Batches of 8,192, three times | 0.87 to 0.96 | 1.4 to 1.7 |
| The table of open files grown once, and batches of 16,000, five times | 0.77 to 0.88 | 1.4 to 1.5 |

The second step was a surprise. In a process with threads, Linux waits about 25 ms each time that it doubles that table.
The kernel's time is now the copy's. The other 0.11 s decrypt the values.

**Room.** A batch lies beside all the files that it replaces, so 7.6 MiB could not be exported over themselves on a disk of 10 MiB.
A value that fails is now tried once more after its batch has ended. An export that fails also writes its index.

**Memory.** A key's history is read a page at a time. What is set aside goes to a spool, from which both the index and the report are streamed.
What still grows is one inode for each file.

**In turns with 0.9.0,** as release builds on a quiet machine: 0.81, 0.75 and 0.80 s against 11.1, 8.0 and 7.0. The copy took 0.59, 0.46 and 0.47.
So it is 10 times as fast as before, and 1.4 to 1.7 times as slow as the copy. That missed the target of 1.3.

## Three more cuts

A profile of that release build gave 17% to looking up `/proc/self/fd/N` for each link, and 13% to the phone, which decrypted only while the command waited. The one growth of the table of open files took 36 ms.
One development build with a switch for each change exported 10,000 files in 100 folders. These are medians of seven runs in turns, at a load of 80 on 32 cores:

| | Seconds (range) | CPU seconds |
| --- | --- | --- |
| The copy | 0.60 (0.58 to 1.35) | 0.41 |
| No change | 0.95 (0.91 to 1.42) | 0.66 |
| Only: the table grows before there is a thread, so Linux does not wait | 0.91 (0.80 to 1.30) | 0.67 |
| Only: a file is linked by its handle. Before Linux 6.10 that takes a privilege, so `/proc` stays as the second way. | 0.89 (0.80 to 1.16) | 0.58 |
| Only: the phone decrypts the next MiB while one is written | 0.92 (0.77 to 1.64) | 0.67 |
| All three | 0.83 (0.66 to 6.74) | 0.59 |

So the ratio went from 1.58 to 1.38. A repeat beside more writers gave 0.93, 1.45 and 1.39 s for the copy, no change and all three, which is 1.56 and 1.49, and 0.64 and 0.56 CPU seconds.
The ranges overlap, so only the CPU that the second change saves is beyond the noise. **The target has not been shown.** That needs a release build on a quiet machine.
No write, sync or link has changed its place in the order.
