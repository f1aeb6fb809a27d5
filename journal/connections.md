# Idle and silent connections

## Problem

A phone that is paused or cut off sends no reset, and its peer should notice within seconds. But at
the planned peak about 83,000 phones are online at any moment, nearly all idle, and everything has 8
cores.

## Options

| | Packets a second at the peak, idle | Notices silence |
| --- | --- | --- |
| Both sides ping every 3 s | 111,000 | in 10 s |
| **Whatever is received is answered within 3 s; the dialler probes each minute** | 5,500 | 10 s after anything is sent, else within 70 s |

The packet counts are arithmetic. The first design was built and dropped once that sum was done.
TCP's own keepalive was not tried: the kernel of a paused process still answers it.

The price is that a phone which only listens can be deaf for 70 s behind a silent gateway. A side
that has stopped reading because its node is behind keeps pinging and judges nobody, so overload is
not taken for silence.

`cargo bench -p kinfold --bench network -- connections` connects 2,000 real phones to one relay
process. Each costs it 12 KB of memory, 1.1 ms of CPU to connect and 0.23 ms an idle minute, on a
busy shared EPYC virtual machine. For 166,000 connections that is 2 GB and 0.6 of a core in all.

## Reading rustls

The code was read against the source and docs of rustls 0.23.49.

| Assumed | Found | So |
| --- | --- | --- |
| ALPN refuses a peer of another version. | Not if the peer names none. | Both sides check after the handshake. |
| A finished dial means that the peer took our key. | In TLS 1.3 the dialler finishes first. | A refusal is a link that goes down. A full or offline host refuses at the hello instead, which fails the dial. |
| A write is sent. | Up to 64 KiB may stay behind. | Each chunk is flushed. |
| An unauthenticated peer costs a few KiB. | A handshake message may buffer 64 KiB. | 256 handshakes at once, 18 MiB at worst. |
| The socket is read in large pieces. | 4 KiB at a time, and the buffer shrinks when empty. | That is why idle connections are small. Bulk pays a system call for each 4 KiB; no read-ahead was added. |
| Trunks need their keys refreshed. | rustls does it before AES-GCM's limit. | Nothing. |
| The `ring` provider is the plain choice. | It is deprecated, for having no post-quantum key exchange. | Kept. That exchange adds 2 KB to each handshake, and the data is encrypted end to end, itself under classical keys. |

Sessions are not resumed. It would save two signatures a side, but a closed phone would have to keep
tickets, and relays a key for them.
