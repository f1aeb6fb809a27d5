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

## Findings

1. **A value without end.** A fact could name the same chunks any number of times, under any length.
   A thief's device could write one, and reading or exporting it after the recovery would use up
   memory or disk. Such a fact is now ignored, like any other that does not decode (`02398aa`).
2. **A walk that stood still.** A row of zeros decodes as a segment with no facts, and loops along a
   log never got past it. Segments and a journal's summary are now checked as they are loaded, and a
   contradiction is reported as damage, which starts a repair (`6365b6d`).
3. **Counters that overflow,** in the vault and the store's totals.

The last two need a row or a vault that is wrong and still passes its checksum.

## Wrong guesses

- That frames would yield the most. They yielded nothing. The one finding that a thief could reach
  was inside the encryption, where re-signing does not help. It was suspected on reading the code,
  and the target was written to confirm it.
- That libFuzzer would try extreme numbers. In a varint format that takes ten exact bytes in place
  of one, and 460,000 inputs missed an overflow that 1,000 proptest cases with such a patch found.
  The targets now have a mutator that writes them.

## Not covered

The plaintext of key shares and wrapped keys, proposals under a valid threshold signature, TLS
itself, and the code that acts on records after their headers are decoded.
