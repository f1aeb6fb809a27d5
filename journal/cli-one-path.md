# One code path for the program, with or without `serve`

## The problem

A phone's folder can be open in one process only, yet every command must work both through a running
`serve` and alone. Two implementations of forty commands would drift apart.

## Options

| Option | Verdict |
| --- | --- |
| Send the parsed command to `serve`, which runs it and streams its output back | Not built. `serve` would open the user's files, so relative paths, `/dev/stdin`, `<(…)` and a service's sandbox would each need a special case. |
| A trait with a local and a remote implementation | Not built. That is two paths, and tests exercise whichever they happen to pick. |
| Always talk to a host over a socket; alone, start one in the process on a socket pair | Chosen. A call is one line in `control/calls.rs`, and commands are plain blocking code. |

The price is a copy of each value through a socket, even alone. `cargo bench -p kinfold-cli` measures
it. These are medians in ms on a 32-core AMD EPYC with ext4, shared with other builds at a load of 60
to 130. The three columns take turns, so compare along a row, and trust only large ratios.

| | library | through `serve` | alone |
| --- | --- | --- | --- |
| put 256 B | 9.6 | 21 | 29 |
| get 256 B | 1.2 | 14 | 22 |
| put 1 MiB | 26 | 50 | 73 |
| get 1 MiB | 8.2 | 27 | 42 |
| put 32 MiB, before | 458 | **1,807** | **1,784** |
| put 32 MiB | 578 | 685 | 735 |
| get 32 MiB | 306 | 206 | 257 |
| import 5,000 files of 2 kB | 835 | 517 | 758 |
| export them | 3,243 | 1,185 | 1,266 |

An earlier run had the import at 370, 560 and 646 and the export level at about 1,120, so those two
rows say only that there is no large gap.

## The worst gap was not the socket

The guess was that the extra copy would show on large values. Reads show none. Large saves took 3.9
times as long because the library flushed after each streamed MiB: 98 `fdatasync` calls for 32 MiB,
by `strace -c`. Blocks of 8 MiB (b69d8cc4) make that 26, and the gap 1.2 times. A 128 MiB `put`
peaks at 47 MiB resident. Skipping the flush between blocks would save more, but would give the
driver a kind of call that is answered before it is durable, and it has none.

What is left on small values is starting a process. `kinfold --version` takes 3.4 ms of CPU, and a
`get` alone 6.3 ms (`perf stat`). `import` shares one flush among up to 2,048 files for that reason.

## Without shared memory

0.5.0 passed each large body through a file in memory, so that a suspended command held nothing up ([overload.md](overload.md#suspended-commands)). That hid
1 MiB for each command from every resident size, and `ulimit -f` stopped a `get` into a pipe. The file is gone. A value now goes in pieces of 128 KiB, which fit a
socket's buffer, and `serve` takes its turn only once a message is whole. The test with 84 suspended commands keeps its bound on memory, and stops them
after the second piece as before. A suspended `import` or `list` leaves its one message in `serve`, where it can be seen.

These are medians of seven runs in turn, in ms, at a load of 77. 0.5.0 had link-time optimisation and the new build had none.

| 32 MiB | 0.5.0 alone | Now | 0.5.0 through `serve` | Now |
| --- | --- | --- | --- | --- |
| `get` | 112 | 121 | 85 | 103 |
| `put --file` | 248 | 349 | 248 | 341 |

A `put` is slower. It now reads the file twice, to notice a change, and its chunks pass through a spool. The three causes were not timed apart.

## Importing unchanged files

For 20,000 small files, 0.5.0 took 350 to 410 ms to save them and 4.0 to 4.7 s to find them unchanged. It made a call for each file.

| Step | Saving, ms | Finding them unchanged, ms |
| --- | --- | --- |
| Up to 1 MiB of values in one call | 540 to 790 | 1,020 to 1,250 |
| A read finds its save in the run that it keeps, where it had loaded that run again for each value | 570 to 830 | 510 to 760 |

These are three runs each, in turn, at a load of 77 to 89. The figures of 0.5.0 are from a load of 43 to 52. A hash of each value in the index would spare
the reads, but would add 32 bytes to every entry for one command's sake.

## What using it showed

- **A file too large for the quota filled the quota.** Its chunks were stored until the journal was
  full, and stayed. A value of known length is now checked first, with `Node::check_fits`.
- **An owner could not see the code of their own guardian change,** though guardians were told to
  compare it by voice. The tests passed because they took the code from the guardian's own list.
  Devices now list those questions too.
- **A queued guardian change could undo the one before it,** since each names all the holders. The
  program refuses one while any operation is open.
- **"Orphaned" was reported as "never".** A removed device's save can still settle under the base
  (R11), so the program now says that it may or may not have been kept.

## Smaller choices

- Only `serve` and `watch` let other processes in. If every command did, a `status` that ends would
  cut off an `import` that had come in through it. The others make a second command wait its turn.
- `export` sets a value aside when its key is no plain path. Escaping such keys in place would let
  the escaped name clash with a real key; a name made from the fact's hash cannot.
- `down` signals a process only while that process holds the lock on its pid file, so a reused pid
  is never hit.

## Do the tests see what they claim to?

With the vault's check for copies taken out, the test that puts a guardian's whole home back fails:
the rival recovery completes. With only the "catching up" mark taken out, the test that puts back the
data folder still passes, and `scripts/old-disks.jsonl` is what catches that change.

The `fleet run` tests use windows of 1.6 to 4 wall seconds. Three of them once missed an expected
`done`, with no promise broken, at a load of about 270 on 32 cores. At a load of 160, six runs of the
same scripts passed, and the recovery took 1.5 s of its 4 s. Starvation is the likely cause, but the
histories were gone. A failure now keeps its history and prints the hosts' lag.
