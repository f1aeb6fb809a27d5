# Mailboxes by journal, or an inbox for each phone

**Decision:** a relay keeps a mailbox for each journal.

## The problem

A guardian of 30 journals asks up to as many relays as there are, and a cold relay reads 30 places on its disk for
her. With an inbox for each phone, a relay would copy each save to every member as it arrives. A wake would then be
one link and one read. [Dialling each relay](dialling-or-gateways.md) made that worth measuring.

## Both, measured

`cargo bench -p kinfold --bench depot -- inbox` is a prototype of the disk's part, on the relay's real files. 1,200
journals get 180 saves each, one at a time. Each has five guardians and two other devices. Then each guardian reads
her 30 backlogs with the pages evicted. It ran once on a busy 32-core virtual machine, so trust the counts more than
the times. The figures are for one copy, and either design needs two to outlive a relay.

| | Mailboxes | Inboxes |
| --- | --- | --- |
| Written for a save | 1,711 B | 16,297 B |
| CPU for a save | 17 µs | 150 µs |
| Files after three days | 141 MB | 923 MB |
| Reads for a returning guardian | 180 | 21 |
| Read from the disk for her | 2.5 MB | 2.6 MB |
| CPU for her | 11.4 ms | 10.4 ms |
| Guardians a second | 143 | 98 |

## Why

Inboxes pay nine times as much for every save of every day, to spare reads in a storm. Those reads were not what a
cold guardian waited for: the bytes are the same, and with 40 readers at once the disk took 180 small reads no worse
than 21 large ones. A disk that is billed or bounded by its operations would judge otherwise.

An inbox also cannot replace the mailbox. A recovery, a new guardian and a wiped phone need the journal itself, and a
phone whose inbox was lost needs a comparison. So inboxes would be a second mechanism beside the first.

## What it gives up

A wake makes a handshake with each relay that holds one of the phone's journals. That is cheap with 8 relays and
costly with 24. The prototype has no network, so it does not show what one link would save there.
