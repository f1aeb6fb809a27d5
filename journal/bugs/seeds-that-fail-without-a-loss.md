# Hostile seeds that fail though nothing is lost

A seed repeats only on one version of the code. Those below 12,000,000 failed at 8414cf58, those from 21,000,000 on at a38da4fb or soon after, and the others in between.
The seeds that were the trial's own mistake are in [changed-checks/seeds.md](../changed-checks/seeds.md).

| Seed | It says | Cause | Fix |
| --- | --- | --- | --- |
| `consent --service` 69 | A replaced value stays. | A device proposed no release while any was open. The open one named only an earlier wait, so the second yeses, two months later, freed only that. An unanswered question also kept out a later release that had every consent, until some other commit came. | A release with consent waits 14 days for the question. A question that leaves out a due wait is asked anew, after 14 days with no yes. |
| `buckets --service` 169, 200 | The store passes its limit. | A relay went by the store's committed bytes, so each frame that came before the commit found the same room. | It also counts what it has at stake. Other relays' uploads still count only once it hears of them. |
| `buckets --service` 195 | A `Changed` has an uncommitted digest. | Work that stored no goods had altered the digest. Its swap counted as no change, so its news left although the swap was refused. | Any work that alters the digest is a change. |
| `buckets --service` 107 | No peer has its pending saves. | The mailbox forgot them because four of seven guardians held them. One of the four had lost its seat. | Such a seat does not count, nor does a revoked one. |
| `releases` 329 | A delete never ends. | It travelled in one run with a later put that did not fit. | An overfilled journal's runs go one by one. That was only its first cause. |
| `releases --service` 21108675 | The frames never stop. | One relay's clock was a year ahead, so it took the other relays' members for silent. It forgot each refill before a slow guardian had fetched it. If that relay swept, it also forgot mailboxes that were in use. | A service dates questions by its store's clock. |
| `disks` 21109404 | A delete never ends. | The device made it just before its key was replaced. The new key's base adopted it together with puts that did not fit, so the key was deleted nowhere else. | The device repeats adopted deletes too. A repeat descends from an original that is in a spare log. |
| `buckets --service` 21126779 | Stray objects stay. | An upload goes to the bucket before the mailbox decides. If it took none of it, no haul was planned, and the object waited for the sweep. Each wake added more. | A refusal plans a haul. |

For the question that asks too little, two other cures were given up. A second, wider proposal beside the first would split the guardians' yeses between two codes.
Letting any device end the epoch could go on for ever, since two devices can differ about which waits are due. So only the device that asked does that.

## Still failing

| Seed | Cause | What would end it |
| --- | --- | --- |
| `releases` 329 | The mailboxes now take the delete. But guardians get its copy in the spare log first, which at a quota of 2 KiB uses up all 128 bytes for deletes in main logs. The key is deleted everywhere, and the original stays pending: [a known issue](full-journal-refuses-deletes.md#a-delete-that-was-first-in-its-log). | Counting the two rooms apart, which changes a stored row. At the default quota that room has 16 MiB. |
| `moves` 12000048 | Several copies of one phone are online, and a mailbox notes what a member holds by its key. The copy that lacks facts makes a small relay start again, and another's word lets it forget them at once. | A stored note for each copy. One for each link would not reach a service's other relays. |

`months` 21138988 has [an entry of its own](phone-fetches-from-everyone.md).
`moves` 12000048 passes since other changes have shifted it. Its cause remains, and its test still fails.

Two cures for the copies were worked out, and neither was built. Each makes a small relay hold facts for a week for a phone that will not fetch them, and saves stop once it is full.

| Cure | Whom the relay would wait for in vain |
| --- | --- |
| A copy names itself in each question, and has a note of its own. | The original of each phone that was restored from a backup. |
| After a restart for some key, that key's word counts only for facts that the mailbox has offered it. | Each phone that has then caught up through its other mailbox. |
