# Reaching 60 mailboxes over two connections

This design was replaced in 0.6.0: see [dialling-or-gateways.md](dialling-or-gateways.md).

## Problem

A guardian holds about 30 journals, each with two mailboxes. Among 100 relays that is about 45
different ones. A wake with nothing new should take one round trip after the handshake, under 4 KB
and at most 2 connections. The node's own frames are 3 KB of that, so little is left for routing.

## Options

`cargo bench -p kinfold --bench network -- wake` builds a real guardian of 30 journals, and opens,
wakes and closes it 200 times. Bytes are TCP payload in both directions. Round trips are counted by
the clock, behind a proxy that makes each 400 ms; TCP's and TLS's come first. CPU is the phone's and
all relays' together, in one process on a shared 32-core EPYC virtual machine that was busy, so only
its proportions mean much.

| | Relays | Connections | Handshake B | Other B | Round trips | CPU ms |
| --- | --- | --- | --- | --- | --- | --- |
| Dial each | 2 | 2 | 1,588 | 2,812 | 1.03 | 5.9 |
| Dial each (`Routing::EachRelay`) | 100 | 47 | 37,318 | 6,616 | 1.08 | 59 |
| **Two gateways** | 100 | 2 | 1,588 | 3,624 | 1.05 | 16 |
| Two gateways, no lingering | 100 | 2 | 1,588 | 4,160 | 1.04 | 15 |
| One gateway | 100 | 1 | 794 | 3,617 | 1.03 | 15 |

The last two rows are the same code with `LINGER` at zero and with `GATEWAYS` at 1.

## Choice

Two gateways. Dialling each relay costs 8 times the bytes and over 3 times the CPU, nearly all in
handshakes. It stays selectable, because it is the only way in which no relay speaks for another,
and it is what a phone falls back on when two relays do not list each other.

One gateway saves 794 bytes and 1 ms. But a gateway that stalls then silences the whole phone,
where with two it silences the quarter of the journals whose mailboxes both go through it. A wasted
wake costs hours, so the second connection is worth its price.

What makes routing cheap:

- **A link is up before anyone has agreed to it.** The node's first frames are queued behind the
  opening, during the gateway's handshake. A link that cannot be had goes down later, which the node
  handles anyway.
- **An opening names its relay by 4 bytes of the key.** An index would be 1 byte, but would mean
  another relay whenever the phone's list and the gateway's differ.
- **Links name the relay, not the gateway,** so they wait in one queue for whichever candidate
  answers first, and failing over loses none.
- **The gateway lingers** up to 20 ms until every link has its first answer. Otherwise answers leave
  as they come, each in a TLS record with 22 bytes of its own, and the wake is over 4 KB.

## Flow control

A phone waits for a trunk: the gateway stops reading from it. A trunk never waits for a phone: the
gateway queues, and past a bound closes that one link. The node's windows keep honest peers well
under the bound, so links need no credit scheme of their own.

## Wrong guesses

- **Routing would be nearly free for relays.** A routed wake still costs 10 ms more CPU than one with
  two relays: 45 relays each wake a thread, and each trunk carries three small packets. The relays
  here are idle, so nothing shares a packet. Few large relays are cheaper than many small ones.
- **The node's backoff would do for a lost gateway.** The node cannot tell that from a dead relay,
  and a wake could end as idle before it redialled. The links are now opened again at once.
- **A dead gateway refuses.** One that drops packets took 5 s from every wake of its phones, since a
  closed phone remembers no failures. The next candidate now joins the race after 1.5 s.
- **Any signed list is safe.** A test whose first list was empty hung one run in a few. The phones
  took the list and so lost their relays. An empty list can no longer be signed. It also showed that
  the core judged a relay's access once for each link, so one that left the list kept it.

## What it gives up

TLS ends at the gateway, which can read and forge frames between a phone and other relays. It gains
nothing that a relay does not have already: facts are encrypted, and statements are signed. TLS from
end to end inside each link would bring back all 47 handshakes.
