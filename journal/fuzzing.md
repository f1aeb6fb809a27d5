# Fuzzing behind the signatures

**Decision:** the fuzzer holds every key and signs what it mutates. No check is switched off.

## The problem

Nearly every byte that a node reads is under a signature, an AEAD tag or a checksum. A plain fuzzer
then tests only that those reject garbage. The inputs that matter come from a stolen device or a
guardian that has turned bad, and they are signed correctly.

The usual answer is to skip the checks in a fuzzing build. That puts a bypass into the code that
verifies signatures, and fuzzes a program that nobody runs, so it was not built. Instead a story is
played on real nodes, and records each node's disk as each link began, the frames that then reached
it, and every key. That gives about 430 scenes in about a second. A target opens a scene, decodes the
mutated frames, signs them again, and hands them to the unchanged `Node`. Replaying the scenes stores
about 200 facts, 1,650 statements and 60 commits, and a test makes sure that this keeps working.

## Runs

libFuzzer on a heavily shared AMD EPYC, 1 to 4 processes a target, without a sanitizer:

| Target | Minutes | Inputs | Edges covered | Found |
| --- | --- | --- | --- | --- |
| `frames` | 10 | 443,000 | 8,885 | nothing |
| `bodies` | 4 | 108,000 | 6,799 | finding 1, through its proptest twin |
| `rows` | 10 | 82,000 | 8,615 | findings 2 and 3 |
| `vault` | 7 | 1,195,000 | 8,274 | finding 3 |
| `tokens` | 11 | 101,000 | 4,278 | nothing |
| `chain` | 2 | 1,995,000 | 2,899 | nothing |
| `records` | 2 | 1,979,000 | 574 | nothing |
| `files` | 5 | 3,500 | 958 | nothing |

These are short runs. `files` is the weakest, because each input builds a store with real syncs.

After 0.4.0, the decoders that had no target got one:

| Target | Minutes | Inputs | Edges covered | Found | How it is known that inputs arrive |
| --- | --- | --- | --- | --- | --- |
| `secrets` | 13 | 95,000 | 9,299 | nothing | A test: the true plaintext and an empty one end differently, for each of the three kinds |
| `settings` | 13 | 791,000 | 18,059 | finding 4, through its twin among the tests | Each start asserts that all seven kinds of file load |
| `control` | 13 | 912,000 | 10,868 | nothing | Each start asserts that its calls read a value back through the socket |
| `gateway`, with the HTTP port | 25 | 502,000 | 8,603 | finding 5 | The fuzzer's dictionary picked up the names of metrics |
| `bodies`, with the note of a ward | 3 | 61,000 | 8,269 | nothing | Under proptest, 41 of 500 cases reached the note's decoder |

The last 6 minutes of `control` were on the socket that passes large frames through shared memory. The
target writes nothing into that memory, so those bodies are fuzzed only as small ones.

A deal's shares and wrapped keys are under a threshold signature, which the forger cannot make. So
`secrets` changes the deal where it is stored. One bad guardian's key shares changed nothing at first,
since the other four made a quorum. The target now silences two of them.

## Findings

1. **A value without end.** A fact could name the same chunks any number of times, under any length.
   A thief's device could write one, and reading or exporting it after the recovery would use up
   memory or disk. Such a fact is now ignored, like any other that does not decode (`02398aa`).
2. **A walk that stood still.** A row of zeros decodes as a segment with no facts, and loops along a
   log never got past it. Segments and a journal's summary are now checked as they are loaded, and a
   contradiction is reported as damage, which starts a repair (`6365b6d`).
3. **Counters that overflow,** in the vault and the store's totals.
4. **`transfers_max` of 2^63 or more overflowed** when a receipt was parked (`705c740`). A release build
   wrapped, and at worst parked no receipts.
5. **A peer could raise `SIGPIPE`.** Sockets were written with `writev`, which has no flag against it. Rust's
   own `main` ignores the signal, but libFuzzer's does not, and neither need a program that embeds the library.
   `gateway` died twice with no message and no saved input, once with status 141 seen. Writes now use `sendmsg`
   with `MSG_NOSIGNAL` (`1e385f9`). After that, 231,000 inputs passed, and a trace showed four `EPIPE` and no signal.
   No test guards it but this target.

Findings 2 and 3 need a row or a vault that is wrong and still passes its checksum.

## Wrong guesses

- That frames would yield the most. They yielded nothing. The one finding that a thief could reach
  was inside the encryption, where re-signing does not help. It was suspected on reading the code,
  and the target was written to confirm it.
- That libFuzzer would try extreme numbers. In a varint format that takes ten exact bytes in place
  of one, and 460,000 inputs missed an overflow that 1,000 proptest cases with such a patch found.
  The targets now have a mutator that writes them.

## Not covered

Proposals under a valid threshold signature, and what [fuzz/README.md](../fuzz/README.md#not-fuzzed) lists.
