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
