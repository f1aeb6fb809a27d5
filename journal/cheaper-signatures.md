# Cheaper signatures and handshakes

**Decision:** a signature is checked with scalars of half the length, and a relay on x86-64 does its X25519 and its handshake's signature in s2n-bignum's assembly.
A check takes 11% less, and a handshake's public-key work 35% less. Together that is about 4% of a relay's CPU. **The aim of half is missed for both.**

## The problem

With a site killed and a steady load, a relay of a cell spent a quarter of its CPU on the curve. A save needs a check of its run and of 2.4 receipts on each relay.
What is accepted must not change: two replicas that disagree on one signature drift apart for good.

The first profile showed AVX2 code on a CPU with AVX-512. `RUSTFLAGS=-Cforce-frame-pointers=yes` had replaced `.cargo/config.toml`. Releases were never affected, and it is only 4% of a check on this CPU.

All figures are from a shared, virtual Xeon (Emerald Rapids).

| A check with a new key, µs | |
| --- | --- |
| Decoding the key, and its order | 5.2 |
| 253 doublings and about 80 additions | 33 |
| Encoding R | 4.0 |
| The hash | 0.4 |

A doubling is 330 vector instructions with nothing to spare. So only fewer doublings help, or wider vectors.

## What each change gains by itself

**Half the doublings.** [`equation.rs`](../crates/kinfold-core/src/crypto/equation.rs) writes the challenge as a ratio of two numbers of 128 bits, as Antipa and others and then Pornin did. curve25519-dalek 5.1 has the sum that this needs.
The usual ratio is modulo L, and then points of small order change the answer. This one is modulo 8L with an odd denominator, so the two equations are equivalent. Each ratio is checked before it is used.
For 12% of challenges the search finds none, and the plain equation is used. The search takes about 1.5 µs.

| Median µs, in turns | New key, before | After | Decoded key, before | After |
| --- | --- | --- | --- | --- |
| AVX-512 | 44.7 | 39.8 | 38.4 | 33.7 |
| AVX2 | 46.4 | 42.4 | 40.8 | 36.8 |
| No vectors, which is the code that phones run | 56.3 | 50.5 | 51.0 | 45.4 |

The tests compare it with `verify_strict` on each flipped bit, and on keys and R of every order and encoding. They fail with an even denominator, and with a ratio modulo L.
On each of the three backends it also agreed with the plain equation on 100,000 signatures with parts of small order, of which 12,459 were valid.

**Handshakes.** [`assembly.rs`](../crates/kinfold/src/net/assembly.rs) uses Graviola, by the author of rustls, whose curve arithmetic is s2n-bignum's proven assembly. It is chosen at run time, and phones' builds leave it out.
Each handshake still has a fresh key, and no byte on the wire changes. Graviola calls itself new, so it decides no signature's validity and signs nothing that is stored.

| A listener's handshake, µs | Before | After |
| --- | --- | --- |
| Its X25519 key | 24.5 | 8.6 |
| The shared secret | 39.4 | 26.1 |
| Its signature | 18.5 | 9.0 |
| The check of the dialler's | 44.7 | 39.8 |
| All | 127 | 83 |

**Both, on a cell** at 3,000 saves a second with a site killed. These are three runs in turns, of builds without link-time optimisation.

| | Before | After |
| --- | --- | --- |
| The curve's share of a relay's profile, % | 25.3, 24.5, 27.3 | 23.3, 21.6, 22.8 |
| CPU µs for a round | 219, 247, 225 | 213, 239, 229 |

The second row varies by more than the gain. `fleet bench` with 100 identities shows no change: side by side it made 135.5, 149.5 and 137.6 facts per CPU second before, and 136.5, 146.3 and 138.2 after.
The handshake's tests also pass under QEMU as a Nehalem, which takes the portable code. Nothing was run on aarch64.

## What failed

| Idea | Result |
| --- | --- |
| Checks that are made twice | None among 74,769 in nine seconds of one relay. What is held or superseded is already dropped before its check. |
| More decoded keys than 1,024 | Each seat has its own key, so 7% of those checks found theirs. With 8,192 it would be 21%, which saves 0.7 µs a check. With 65,536 it is 41% for 13 MB, but only in a world of 45,000 mailboxes. |
| Tables for each key | Not built. One for half-length scalars costs more than a check gains by it, and most keys are used once in a visit. |
| The usual batch equation, for 64 | 24.4 µs each, so not even that halves it. It accepts signatures whose error has a small order. Ruling those out takes a multiplication for each, which is the whole gain. |
| Encoding eight R with one inversion | 3.3 µs less for each. It needs a batch, and excludes the halving, which gains more. |
| Graviola's check | 40 to 46 µs, and ring's 47. It beats the code without vectors, but would be a second judge of signatures. |
| Quotients from 63 bits in the search | No gain |
| X25519 by way of dalek's vector code for Edwards points | 46 µs against ring's 39 |
| Resuming TLS sessions | Not built. It spares a signature and a check, but a phone would store a ticket at each wake, and a cell's relays would share a key for them. |

## The limit, and what stands in the way

Eight checks in the lanes of an AVX-512 vector take **11.4 µs each** here, and each keeps its own equation. Four take 23 µs each, and two 47.
That is ed25519-simd 0.1, which builds only into a program for such CPUs alone. [The project's own trial](a-returning-guardian.md#eight-signatures-at-once) is left out as unaudited arithmetic.
If a well-kept library comes to choose such code at run time, a twin's offers and a guardian's receipts could be checked in eights. That would gain a relay up to 15%.
