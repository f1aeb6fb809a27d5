# Threshold signatures: BLS against FROST

**Decision:** threshold BLS12-381 with a dealer, on `blstrs`. FROST is cheaper in CPU and slower in
hours, and hours are what a user waits.

## The problem

A commit needs a signature from 3 of 5 guardians, whose phones are online 20 minutes a day and
almost never together. `tools/contact_model.py` shows that one round among them costs hours, so the
question is how many rounds a scheme adds, and what happens if a guardian vanishes between two.

## What was measured

The code is `experiments/options` at commit `170f1d4`, since removed. Run `cargo bench` and
`cargo run --release` there.

**CPU**, 3 of 5, median of 1,000, one core of a shared AMD EPYC:

| | BLS, `blstrs` 0.8 | BLS, `commonware-cryptography` 2026.10.0 | `frost-ed25519` 3.0 |
| --- | --- | --- | --- |
| Deal | 0.57 ms | 0.52 ms | 0.32 ms |
| Check a share | 0.46 ms | not measured | 0.14 ms |
| Commit to a nonce | none | none | 0.08 ms |
| Sign a share | 0.16 ms | 0.15 ms | 0.14 ms |
| Combine and verify | 1.38 ms | 1.11 ms | 0.23 ms |
| Verify | 1.07 ms | not measured | 0.10 ms |

The first column starts from bytes, so it includes decompression and subgroup checks. The other two
start from parsed values.

**Bytes:**

| | BLS | FROST |
| --- | --- | --- |
| The group's commitments | 288 | 96 |
| Sent by a guardian for one signature | 48 | 69 + 32 |
| Secret that a guardian must keep between wakes | 0 | 138 for each nonce |
| Signature | 48 | 64 |

**Waiting.** The windows are drawn as in `tools/contact_model.py`, and every row sees the same
draws. Guardians run the production step through a mailbox. FROST's rounds are modelled as messages
there, with no curve work. Hours until a mailbox holds the commit, p50 / p99, 10,000 trials:

| | 1 wake a day | 4 wakes | 20 wakes | Stuck if one guardian is lost midway (4 wakes) |
| --- | --- | --- | --- | --- |
| **BLS** | **30.9 / 49.7** | **8.3 / 20.5** | **1.4 / 10.4** | **0** |
| FROST, nonces sent with closings | 53.5 / 76.9 | 18.5 / 34.0 | 2.6 / 12.7 | 1,677 |
| FROST, nonces sent with approvals | 43.9 / 58.0 | 16.2 / 27.9 | 2.3 / 12.4 | 6,007 |
| FROST, a nonce for every signer set | 35.9 / 52.4 | 9.8 / 21.7 | 1.6 / 10.7 | 0 |

The BLS row agrees with the contact model's floor for three rounds (31 / 50, 8.1 / 21, 1.5 / 11),
which is a check on both programs. "Stuck" is for one signing session. A second session with fresh
nonces would free those identities, at the price of more rounds.

## Why BLS

- FROST saves 1 ms for each replica that verifies a commit. At the peak of 40,000 commits an hour
  and 12 replicas each, that is 0.13 of a core across the whole network.
- FROST fixes its signers before they sign, so it waits for the slowest of three named guardians
  where BLS waits for the third fastest of five. Sending nonces early removes a round and still
  doubles the median at 4 wakes a day.
- A nonce for every signer set comes within 18% of BLS. It takes 6 nonces a guardian for 3 of 5, and
  70 for 5 of 9. Each must reach the vault before it is announced, and never be used twice. A phone
  put back from a block-level snapshot cannot know that it has used one, and reuse leaks its share.
- A BLS signature is unique, so it can be the epoch's data key. With FROST, data keys would need a
  second threshold scheme.

## Why `blstrs`

Both libraries sit on `blst`, and their speeds are close. `commonware-cryptography` brings 138
crates and took 182 CPU seconds to build in release, against 27 crates and 23 s. It also needs its
fault model replaced to give 3 of 5. The price of `blstrs` is that `crypto/threshold.rs` does its own
Shamir dealing and Lagrange interpolation, about 50 lines. Tests compare the result with `blst`'s
own signer and with `py_ecc`.

Read against the library's documentation and source:

| Assumption | Finding | What the code does |
| --- | --- | --- |
| Decompression rejects bad points | It checks the curve and the subgroup, but accepts zero. A pairing with zero is defined as one, so a zero key would accept a zero signature on anything. | Refuses zero keys, commitments and signatures. |
| `from_compressed_unchecked` is dangerous | It skips the subgroup check. | Uses it only for partials on their way into a result that is then fully checked. |
| `aug` in `hash_to_curve` is a prefix of the message | True; a test compares it with signing the joined bytes. | Puts the namespace there, after its length. |
| Secret scalars are erased | `Scalar` is `Copy`, so copies on the stack are not. | Holds secrets as bytes that are erased on drop. Stack copies remain a limit. |
| `blst` runs anywhere | By default it is built for the build machine's CPU, and starts a thread pool. | Sets `portable` and `no-threads`. |

## Wrong guesses

- That FROST's cost is its extra round. Most of it is the fixed signer set: removing the round took
  the median from 18.5 h only to 16.2 h, and made a lost guardian fatal 3.6 times as often.
- That FROST always loses. With two guardians silent there is only one signer set, and FROST with
  early nonces ties with BLS exactly (23.1 / 46.1 h at 4 wakes).
