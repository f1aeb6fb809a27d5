# Slow readers leave half of the window to the others

**Decision:** once a quarter of `window_bytes` is in use, a link may have on its way only what its peer has shown that it takes in 3 s, or else one frame.
[limits.md](../docs/limits.md#overload) has the rule.

## The problem

A link got 1 MiB of credit before its peer had confirmed a byte. So 224 phones that read 8 KB/s filled the gate of an idle relay, and each needed two minutes to give its share back.

## Options

| Option | Verdict |
| --- | --- |
| A smaller first credit | Not built. Every phone would pay round trips, even at an idle relay. And the phone names its own credit. |
| Count only the bytes that the kernel has yet to take | Not built. The kernel's buffers are memory too, and the gate would no longer notice a full network. |
| Close slow links | Not built. Those phones would never catch up. |
| **Trust while there is room, and then go by what each link has confirmed** | Below. |

`cargo bench --bench relay -- slow` has 500 such phones, while one fast guardian returns and one phone saves each second for 40 s. One run of each, side by side on a busy machine:

| | 0.7.0 | Now |
| --- | --- | --- |
| The fast guardian, p50 / longest | 8.5 / 84 s | 18 / 61 ms |
| A save and its fetch, p50 / longest | 8 / 18 ms | 11 / 37 ms |
| `busy` answers | 62,610 | 0 |
| The relay's largest memory | 259 MiB | 182 MiB |

## What is left

- A small save once took 20 s beside such a crowd on 0.7.0. This benchmark does not repeat that, so its cause is not known.
- [Crowds of new links, and slow senders](bugs/slow-crowds-shut-a-relay.md), got their own rules later.
- We did not try a relay whose own network is full.
