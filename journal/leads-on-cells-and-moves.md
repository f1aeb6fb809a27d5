# Suspected losses and wrong answers in cells, moves and the operator's commands

Testers (models) had read these from the code, and had no time to try them. A verdict that names no test is from reading too.

## Real, and mended

| Suspicion | Where |
| --- | --- |
| A partition that moves away and back between two looks lets an outage count for a recovery's wait. | [wait-counts-outage-of-other-cell](bugs/wait-counts-outage-of-other-cell.md) |
| A restore is refused at the limit. That is meant, but it had already put all mailboxes out of date. | [refused-restore-fails-every-wake](bugs/refused-restore-fails-every-wake.md) |
| One bad leaf costs the whole mailbox. | [Keeping what is signed](keeping-what-is-signed.md) |
| A cancelled pull counts as done, a full twin drops commits, a former relay never refills, and a damaged list of seats stays empty. | [four-leads-on-damaged-twins](bugs/four-leads-on-damaged-twins.md) |
| `init` anew over old folders drops mailboxes. | [A disk has one signer](a-disk-has-one-signer.md) |

## No loss, and no wrong answer

| Suspicion | Why not |
| --- | --- |
| A lender that drops a mailbox still says `Synced`. | It had saved the goods before it offered them. After damage it has noted that on disk, so it stands as if the damage had come just after the sync, and pulls them from the borrower. A ban or a fresh start rules them out on every twin. |
| A link's set of doubted journals is never cleared. | Being in it only turns word that a gap has closed into a prompt to ask again. A guardian's `Filled` also needs a link that is younger than the twins'. A listening guardian can miss one prompt, which lengthens a wait. |
| A start keeps the segments open that it has written afresh. | They are those of one replay, about 70 at most, and the first sync closes them before any phone is let in. |
| A relay that lacks the mailbox drops an errand's revocation. | The phone sends it again in each wake. |
| The bits of `vouched` change their meaning. | Nothing heeds them any more. |
| A forwarder opens a separate relay's folder. | It answered nothing from it, and [now refuses it](bugs/forwarder-opens-a-separate-relays-folder.md). |
| Cells that share `banned_file` overwrite each other's copy, and an import after `--lost` brings no bans. | The slips have each ban. At worst a wiped cell takes a banned journal again. |
| An upload goes to the bucket before any look at room, and twins each rewrite a thin object. | Those cost only room. |
| A restore or an import refuses a mailbox's goods if the cell has set a body aside since. | It does, but names that mailbox as incomplete and opens a gap, so guardians fill it. |

## Real, and left

| Suspicion | What is left |
| --- | --- |
| Two damaged lists hide a seat. | Only until the sweep has passed that journal, at 8 mailboxes a second. To refuse such a search meanwhile would stop it in all cells. |
| A wiped cell under an old `layout.toml`, out of reach of all others, confirms for partitions that it has given away. | Nothing on it can know better. Its answers say `Refilling`, and the device gives the save again to the real cell. |
| `init --lost` from an old folder, none of whose relays answer, gives away the partitions of cells that it does not know. | Nobody answers who could say so. Each such partition gets a new generation, so no answer is current until guardians have filled it. |
| The original of an imported copy can be started again. | Its files are the same whether or not a copy was imported, and it talks to no other relay. Members that have seen the service say `Had` or `Outdated` to it. |
| A block-level copy deletes the objects of an original that is stopped for over a week. | To the copy, that looks like an original that is gone. It could spare the objects that it has never had a note of, but a wiped or old disk would then leave all its strays for good. |
