# A table for each row, and one folder for earlier releases

## Rows under another table's number

**Problem.** Sixteen rows hid under another table's number, such as `Forgotten + "gaps"`. So `rows.rs` did not show the layout, and the import copied
"all of `Forgotten` but three". 0.7.0 wrote ten of them. A search for names missed four: `Totals + [0]`, `Handovers + 0` and `+ 1`, and the import's steps under `Incomplete`.

| Option for the ten | Verdict |
| --- | --- |
| Read the old key whenever the new one is absent | Most are absent, so most reads would double, for good. |
| Move them in a commit of their own | A phone on a full disk could no longer be read, and a relay would rewrite every mailbox as it starts. |
| Move them in memory at each opening, and let the next commit take them along | Chosen. A crash leaves one layout or the other. Loading a mailbox costs one more look into its head. |

A phone moves them where it raises the version, before a repair can commit a step. Three count toward their journal's size, and their keys get shorter,
so the summary and the totals change in the same commit. The second row of `Incomplete` stays: it means what that table says, and a parcel may carry it to a phone of 0.7.0.

The tests are `tests/formats/hidden_rows.rs`, with a crash at each write, and `tools/cases/upgrades/hidden-rows-get-tables.sh` on the program of 0.7.0.

## One folder

**Problem.** Six files of the core, four of the library and a dozen functions existed only for earlier releases, and lay among today's code.

| Option | Verdict |
| --- | --- |
| Only `Node` calls `upgrade/` | True of the steps at opening. But a read needs a stray key, and the vault needs its old layouts. Passing those through `Node` would have changed the order of duties. |
| Keep each file in its module with `#[path]` | Nothing private opens, but the folders would no longer show the modules. |
| `upgrade/` adds methods to the part that needs them | Chosen. No part of a phone imports it. The price is that about 40 private items are now visible in all of `node/` or the crate. |

The library's folder is `store/upgrade/`, so the store's fields stay private.

`tests/node/shape.rs` fails on a module, function or message elsewhere that is about an earlier release. It goes by words, so it misses one that names no release.
It lists the nine that stay. It allows comments on variants and fields, since signed bytes never change, and within functions, such as on a tip that 0.7.0 has lowered.
The vault's file also keeps its few tests of the format's number where it is read.

## Rules for what earlier releases wrote

Signed facts and statements never change, so these rules stay.

| An earlier release | So today |
| --- | --- |
| 0.5.0 ended a save before the author's clock. | Such a save shows no time. |
| 0.6.0 ended a save after the clock, so it dismisses nothing (R5). | An upgraded device saves a delete that dismisses the orphans behind such a save, and replaces nothing else. That delete counts only in a view which has the old save. |
| 0.7.0 listed what a save dismisses as logs and last positions, with no sitting. | Such a list dismisses only saves that have no sitting. Today's lists name those saves without one too. |
| A repair of 0.7.0 saved copies of facts. Each ends with the head of its original. | Whatever replaces the original replaces the copy. Of several copies, reads show only the latest. |
| A data folder of 0.6.0 or 0.5.0 does not say what its last change signed (R13). | If it is put back, it keeps the closings before the vault's last one, unless it lacks a fact that the vault vouches for. |
| No closing promised a handover. | Guardians do not wait for the handovers of such a deal. A chain with no later deal is still exported as version 3. |
| No phone noted a journal's [home](../docs/protocol/sync.md#a-journals-home). | An upgraded phone guesses it from its tokens, or else from its list. If no device has used those mailboxes, its wake fails with `NotHome`, until one has or a token names the home. If that outlasts the owner's next wake on 0.8.0, a new invitation mends it. |
| No mailbox noted who had used it. | Until a device asks, it counts for nothing unless it is one of the guessed mailboxes. If it is, the wake succeeds, but reports it as `NotHome` and not as level. A [look-up](../docs/signing-in.md#the-keys) counts no such mailbox as current until a device has synced with it. |
