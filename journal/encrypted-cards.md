# Names that relays cannot read, and that can change

**Decision:** a seat holds its card encrypted, in the place where 0.5.0 held the name. One key for each journal travels in
invitations and recovery links. A seat restates its card in a standing statement when it changes.

## The problem

Every roster held each phone's display name and address in the clear, so a relay's folder showed who guards whom by name. So did
the copy of the vault's last change in each data folder. A name was fixed in its seat, and the owner's in the genesis, so a rename
reached nobody. And a guardian change was shown as a list of names, so swapping Sam for another Sam looked like no change.

## Options

These were argued, not built side by side.

| Option | Why not |
| --- | --- |
| Keep names in the owner's facts | Guardians have no data key, and it is they who must read "Ann". |
| Each seat seals its card to every other | Up to 272 seals a roster, again at each change, and a recovered phone would know no name until each guardian had woken. |
| Cards only in statements | A newcomer and a requester have no seat yet, so cannot make one, and theirs are the names that a guardian is asked about. |
| Derive the key from the identity or the journal's id | Relays know both. |
| A new key in each deal | A staying seat is signed with its old card, and a guardian that slept could not read the question that it is asked. |
| **Encrypted in the seat, under one lasting key** | Former members can read later names, if they get the journal. |

Postcard writes text and bytes alike, and no text starts with 0xff. That byte marks an encrypted card, so what 0.5.0 signed keeps its bytes
and no stored row changed. A card of up to 32 bytes takes 62, against 4 for "Ann".

The key comes from the journal's first data key, which every device has. So the devices of a journal from 0.5.0 agree on it without an agreement. They
seal it to each holder whose seat shows that it lacked the key. A draft's first data key now comes from its founding key, or losing its data folder would void its invitations.
An exported chain carries a derived key for each seat of its last roster, and not the card key.

## Whose name is the owner's?

Taking the first device's name would have renamed Ann to "new phone" at her recovery. So the name changes only when a device is renamed that had her
name, or is her only one. Statements go with their seats, so each device repeats it, and holders keep it in their vaults. Renames are ordered by epoch and then by
count. By count or by time alone, a thief could give the highest and keep the name after a recovery.

## Newcomers

A seat is new if its key is. The phone key in it proves nothing, because the proposer can copy a present guardian's. A question lists the seats that join and
leave. Apps that show only the list of names are covered too: there, a newcomer whose name looks like another's is marked. Names are compared by Unicode's confusable skeleton,
both before and after lowering their case, since "BiII" passes for "Bill" only in capitals and "Ian" must still match "ian".

## Tokens inside messages

A token may be wrapped over lines, so a space cannot end it, and the next word is often valid base32. The reader tries each length until the checksum fits. That is
quadratic, so it stops at 12 KiB, above the largest token. The first attempt at trimming a pasted contact took the colon off `[::1]:`, and read the rest as port 1. An existing test caught it.
