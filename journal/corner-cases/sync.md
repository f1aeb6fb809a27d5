# Sync

The corner cases and tests of [sync.md](../../docs/protocol/sync.md), which has the main rules.

Phones and relays speak the same messages, over TLS 1.3 with raw public keys on both sides. The phone leads. A relay answers and passes on news,
but never dials or begins a comparison, so a phone that vanishes leaves it waiting for nothing.

## Whom a phone dials

A list of relays gives each journal mailboxes on two of them, by rendezvous hashing. A **service** is many relays with one key, and counts as one,
so a list may have a single entry. A phone dials the mailboxes of all its journals, with one connection, a **link**, to each key. It needs no inbound port.

- It always dials the journal's [home](#a-journals-home). It also dials the mailboxes of its own list, and up to four that invitations and recovery links have named.
  It keeps those however often a dial fails, until later tokens displace them.
- If a token gives another address for a relay, the phone tries its own first. It turns to the token's if its own refuses or is silent, or has hung up on
  every call for 10 s.
- If a signed list has replaced the app's own, the app's relays stay as spares. The phone tries them when it can reach no mailbox of a journal,
  and asks other relays for a newer list.
- If no mailbox of a journal can be reached or has room, the phone dials the other members. That works only for those that listen at an address,
  which phones do not by default.

## How a phone dials

| The network | What the phone does |
| --- | --- |
| A service has several addresses, under one name or joined by `+` | It picks one at random, so a healthy wake costs one handshake. |
| Some of them are wrong or silent | It starts on the next address after 250 ms, or after 1 s if the last one has taken the call. The first to prove the peer's key wins. At most two handshakes run at once. IPv6 and IPv4 take turns. |
| A dial fails, a link ends, or a relay says `Elsewhere` because its site is cut off | That address comes last for 10 minutes. The phone dials again within 200 ms. The wait doubles up to 2 s, and after 40 failures up to 6.4 s. Half of it is random. |
| A service's site falls silent | It probes a link that has owed an answer for 0.5 s. After 1 s it dials another address, and the new link replaces the old one if that is still silent. It first allows the time that its bytes would take at 8 KiB/s, up to 3 s, and each such dial doubles its patience. It drops a silent link after 10 s. It probes a quiet one 3 s after the last news, and then ever less often, down to every 15 s. |
| A name server is slow or dead | It waits up to 12 s for the resolver, and meanwhile tries the addresses that the name had last in this process. A wake that ends does not wait for the resolver. |
| The path loses large packets without a word | It sends and asks for none of over 1,280 bytes. Only loopback gets larger ones, and a private IPv4 address that has not let it down. |
| There is only IPv6, with NAT64 | If an IPv4 address fails, it asks the resolver what stands for it. With no route for IPv4, it also works that out from `ipv4only.arpa`. |
| The path is very long | The call, a proxy's tunnel and the handshake have 5 s each. If that was too little, the next dial to that address gives them 10 s each. |
| A captive portal or a web filter answers | It cannot prove the relay's key, so the wake reports `NotARelay` or `AnotherKey`. A relay that is too busy for a handshake sends the TLS alert 213, which nothing else uses. It sends `access_denied` instead unless the dialler offers the ALPN protocol `busy/1`. |
| The network has changed, and old links are dead | If a link gives a wake no answer for 1 s, and has been silent for 4 s, it dials again. The new link replaces the old one only if that is still silent. |
| Only an HTTP proxy lets it out | It sends every dial through the proxy that the app names, by `CONNECT`. The proxy looks the peer's name up. |

## One comparison

| Step | Message | What happens |
| --- | --- | --- |
| 1 | `Run` | A device sends its small pending saves at once, so an upload costs no round trip of its own. |
| 2 | `Ask` | The phone says what it holds: a **digest**, which is a hash of all of it, the tip of each log, and a short tag for each recent statement. One frame asks about many journals. |
| 3 | `Holds` | If the peer has the same digest, it says so, and the comparison is over. |
| 4 | `Commit`, `Statement`, `Run` | Otherwise the peer sends what the phone lacks, in that order, so that a vote never waits behind facts. A device gets each epoch's key shares before the facts, so that it can go on saving. |
| 5 | `Has`, `Done` | The peer ends by showing what it lacks itself. The phone gives it that, and asks again. |

In place of an answer the peer may say `Busy` (ask later), `Denied` (it knows of no seat of yours) or `Unadmitted` (the journal needs a
[pass](../../docs/relays.md#passes-and-bans), or is banned). A relay that wants a pass also names, in `Former`, the relays that had the journal under an earlier list. Those may sign one.
A peer that has not understood a message says [`NeedsUpgrade`](versions.md#an-unknown-message-stops-one-journal).

A phone fetches each journal from one mailbox at a time, and at first asks the other only for its digest. So nothing is fetched twice. If the first
moves under 1 MiB/s, the phone stops it and tries the other. Old epochs'
statements are compared by a single sum. If that differs, they are compared by a sum for each 64 epochs, and one by one only where those differ.

While the link lasts, both sides send small news unasked. A mailbox announces larger news with `Changed`, and the phone then asks. It holds news
back for up to a second if no save waits for it, such as facts for a friend. [limits.md](../../docs/limits.md#overload) says how links share a busy node.

A phone makes what it fetched durable before it signs or shows anything, when its wake ends, and otherwise within a quarter of a second. News that
was sent unasked may wait for 10 s. A crash before that costs only fetching it again.

On a metered link, the chunks of large values wait. They cross it only in these cases:

- A main-lane fact descends from them, or a closing, a base or the check of a compaction needs them (R10, R11, R17).
- A recovery needs them.
- A guardian has lost its copy, and an agreement waits for it or a save has been pending for a day (R14).
- A mailbox had forgotten them, and has got them back because some phone needs them. It holds too little of the journal to tell which phone, so it sends them to metered ones too.
- They are a removed device's, and the mailbox does not have the base yet.

A metered phone gives a mailbox acknowledged chunks for a recovery. If no other mailbox in reach has the acknowledged facts, it also gives them
for a pending small save that descends from them, for such a guardian, and for the newcomer of a guardian change that a quorum has approved.
A mailbox that it is still dialling counts as in reach, but for only two wakes in a row.

## Having caught up

**Rule.** A phone is **level** with a peer that has shown in this wake that it holds the same. The phone has **caught up** when, for each journal:

1. It is level with another member, or with a [current](#a-mailbox-that-is-out-of-date) mailbox of the journal's [home](#a-journals-home).
2. No peer has named a fact that it lacks.
3. Each other peer has answered, or is **excused**. The phone excuses a slow peer when the time of the `sync` is up, but not if that peer has shown that it may have news, or if a vote waits for its answer.

An [invited phone](#an-invited-phone) needs less, and a device with [an open objection](space.md#checks-and-cancels) more. That is all that one wake can know: only guardians can say [that nothing is missing](../../docs/protocol/completeness.md).

**Example.** One of Ann's two mailboxes is down, and the other has her digest. She has caught up, and her `sync` lists the first as excused.

**Tests.** `tests/node/wakes.rs`, and the simulator's `wakes` checker.

## What a save waits for

**Invariant.** A mailbox that loses power still has all that it has confirmed or said that it holds, and each save that it has shown as acknowledged.

**Rule.** A lone relay pushes a small run to the members that listen at once, since its author has it on disk. All else waits for the relay's sync:
confirmations, answers, digests, statements and commits. In a service, runs wait too.

**Example.** Ann saves a note while three of her guardians are online. They get it before the relay has synced. The relay then syncs the note and their receipts together, and only then sends Ann the receipts.

**Tests.** `tests/node/short_path.rs`, and the model check `sync/news/model.rs`.

A guardian that wakes gets answers about all its wards at once. The mailbox marks an answer as `Awaited` if that guardian's receipt would acknowledge a save
of a device that is connected. The guardian gives those receipts first, and takes the other answers in its next flush.

## Who may read

| Who | May read |
| --- | --- |
| Members, leavers (R10), the guardians of a proposed change, and the device of an eligible request | Everything |
| A phone that has left or is revoked, and whoever names both the journal and its identity, as a request to recover or a [look-up](../../docs/signing-in.md#the-keys) does. Once it is deleted, the journal's id is enough. | The commits, the guardians' stances and the revocations |
| Anyone else | Which seats name their own key, and the closings that prove a halt (R9) |

A mailbox is only a cache. A relay may [forget it](../../docs/relays.md#what-a-relay-forgets) or lose its disk, and members fill it again as they wake.
While it waits to get back facts that it let go, each answer starts with `Forgotten`, which names them. A phone that lacks them has not caught up.
Orphans do not count once their base is held. The mailbox keeps all later facts in a **tail**, and takes them back as their ancestors return.

## A mailbox that is out of date

**Rule.** Only a **current** mailbox counts for having caught up. One that is not answers everyone with `Refilling`. Saves and votes still go through it.

| A mailbox stops being current when | It learns that |
| --- | --- |
| Its relay has been down or paused. In a cell, [that opens no gap](slip.md#gaps). | By itself |
| It has missed acknowledged facts, beyond those that `Forgotten` names | From a phone, which says `Outdated` before it gives them. A head below a forgotten one may be a fork, so `Forgotten` names it too until the refill tells. |
| Its relay ran 0.6.0 or earlier, which could lose confirmed uploads | By itself |
| It was lost: wiped, forgotten, or new to an old journal | From the phone that gives it the genesis, in the same way |
| It was put back from a copy, which counts as lost | By itself, or from a phone's [stamp](#a-mailbox-that-has-gone-back) |
| A signed list gives the journal to other relays. Nothing mends that until it is listed again, and then it counts as lost. | By itself |
| Its relay starts with a list that is two or more versions past the last that the mailbox saw, which counts as lost | By itself |

The first phone to fill it may be out of date too. So each phone with nothing more to give says `Filled`, and the mailbox is current again once that has come from:

- a quorum of its last epoch's guardians, each of which has taken over (R10), is not catching up, and has not closed that epoch, or
- one phone that has heard `Refilling`, and has since found itself level with a current mailbox of the home. A phone that still dials a service by the key of [a relay that it replaced](../../docs/import.md)
  cannot do this, since its two mailboxes may be the same one.

A phone says `Filled` only to a mailbox [whose word counts](#a-journals-home) for it. So a mailbox outside the home stays lost.
The guardians must speak again if the mailbox turns out to lack more. Devices cannot stand in for them, since a recovery may have replaced them all.
A mailbox that was only down is also current for a phone that has heard from all of the home's mailboxes, if none was lost. So restarting
an only relay fails no wake. That does not hold for a phone with a spare outside its list, or once a signed list has taken one of those mailboxes away.

After 30 days of `Refilling`, guardians and friends still report the mailbox, but their wakes succeed. Otherwise a ward with no quorum left would fail them for good. A device's wakes go on failing.

**Tests.** `tests/node/outdated.rs` and `tests/node/wakes/refills.rs`.

## A mailbox that has gone back

**Invariant.** A mailbox whose store was wiped or restored is not current until it has been filled again. If nobody has told the store, the mailbox finds out
from the first member that has seen a later version.

**Rule.** A mailbox has a **stamp**: a **generation**, which it draws anew whenever it is founded or lost, and a **version**, which counts how often it has stored something since.
It also draws one when it first stores something after its relay has started. So a disk that was put back never gives out the same stamp twice.
A phone keeps each mailbox's last stamp, and brings it with its next question. The mailbox counts as lost if:

- its store has a new generation, as after a restore,
- a member brings a later version than it has, or than it has given that member, or a generation that it does not know of, or
- it lacks a commit or a pending fact that it has shown or confirmed to a member. The phone keeps those heads with the stamp, and names them before it gives the facts again.

It remembers how far each earlier generation got, so a restart costs no refill, and one refill serves all phones. To spare its flash, a phone stores a new stamp only with its next other write.
A stolen device can bring a false stamp. That fails wakes until the device is removed, but saves, votes and recoveries go through a mailbox that is lost.

**Example.** Ann's tablet has seen version 12. The relay's whole disk is put back to version 9. The tablet's next question brings 12, and every member's `sync` fails until three guardians have woken.
That is so even if others have stored ten things meanwhile, because the tablet's generation has ended at 9.

**Tests.** `tests/node/wakes/generations.rs`, and the model check `relay/refill/lineage/model.rs`.

## A journal's home

**Invariant.** No phone calls a journal caught up on the word of a relay that its devices do not use.

**Rule.** A journal's **home** is the mailboxes that its founder's list gave it. Its tokens name the home, and every member keeps it in its vault.
Only the home and other members count for having caught up, however long the home is out of reach. Spares and the relays of a phone's own app still carry saves and votes.

- Only a list that the home's operator has signed moves it. An app that drops those relays does not.
- A phone whose app has another operator cannot follow those lists. It learns of a move from a new invitation.
- A phone is sure of the home once each of its mailboxes has shown that a device uses it. Until then a token can replace it, and any of the phone's mailboxes that a device has used counts too.
- A phone goes on dialling any mailbox of its list that a device has used, even after its app has dropped that relay. It keeps up to four of those, with the tokens'.

**Example.** Bob guards Ann, and his app is updated to other relays. He goes on dialling Ann's two, so her saves are still
acknowledged. While both are down his `sync` fails, though his app's relays answer.

**Tests.** `tests/node/wakes/wards.rs`, and the model check `node/env/journal_home/model.rs`.

## An invited phone

**Invariant.** An invited phone does not take a wiped mailbox's word that it has no seat yet.

**Rule.** A phone with no seat has nothing to fetch. So it has caught up when a current mailbox denies it, if that mailbox has the journal with each commit that the phone knows of.
An empty mailbox may have lost the genesis or the commit that seats it. So empty mailboxes count only for a phone that was never let in, and
that has found them all empty for 30 days or has resigned.

**Example.** Bob accepts Ann's invitation while her identity is a draft. His `sync` does all its work, but her mailboxes are empty, so it fails with `Denied` until she has founded it and woken.
If she gives up, that ends after 30 days, or when he runs `resign`.

**Tests.** `tests/node/wakes/vouching.rs`.
