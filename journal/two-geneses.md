# Two geneses under one journal id

A journal's id comes from its founding key, which the draft's vault holds until `found`. Nothing in a phone can notice a snapshot of its whole disk, so a draft can be founded twice.
[A tester](bugs/second-founding-splits-the-guardians.md) got an acknowledgement from guardians who held shares of two different secrets.

## Options

| Option | Verdict |
| --- | --- |
| Halt on seeing a second genesis | Anyone with an old snapshot of the draft could halt the identity, years later. |
| Derive the deal from the founding key, so that both geneses are the same | That snapshot would give away the threshold secret. A second roster would still differ. |
| Fetch before `found` signs | The relay that has the first genesis may be down, and `found` works offline. |
| Sign the identity into each statement | The only cure that needs no honest carrier. Every released phone and relay would refuse the new receipts. |
| The asker names its genesis, and the answerer refuses | The first guess. Pending saves and pushes leave before the first question, and a phone with no genesis asks two mailboxes that may differ. |
| **The sender names its identity, and the receiver checks** | Chosen. |

## The rule

`Message::Identity` is a hint with 8 bytes of the identity. Four could be matched by whoever has the founding key, in 2³² tries.

- An answer starts with it, unless the digests are equal, which shows the same genesis, or the asker wants neither goods nor news.
- A phone puts it ahead of all goods that it sends unasked, in the same frame. So a relay remembers nothing, and just drops that frame's goods.
- A phone remembers it for the link, and compares at each frame, since its own genesis may come later. A genesis counts as naming its identity.

A phone treats such a peer as one that is down: it stops that peer's answer, asks and gives no more on that link, and turns to the others. So one such mailbox blocks no save, sync or recovery.
`Denied` would not do as the reason, since an invited phone and a draft take a denial for an answer. The name needs no signature, because a peer that lies only shuts itself out.

Dropping everything would have hidden from the founder what she signed under the first genesis, which proves her vault stale (R15). So a phone still checks dropped goods for its own signature.

## What is left

- A relay or phone of an earlier release names and checks nothing, so it still carries receipts across. So does a relay that lies.
- Twins do not compare geneses. A cell could hold two if one twin stored the first and stopped before another had it. That was not tried.
- Nothing joins the two identities. Guardians of the other one never answer a challenge, so `health` shows them as it does sleepers, and the owner replaces them. Until they count as silent, its margin still says `whole`. A phone or mailbox that has taken one genesis never takes the other.
- If neither genesis has a quorum of guardians, saves stay pending for good.
