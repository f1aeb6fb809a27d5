# Other checks that changed between 33531462 and 062c1dbe

**Second reader** (a model): none of these is looser. It read the diffs, and ran nothing.

| Check | Verdict |
| --- | --- |
| The planted bug `pending-list-is-repeated` | The same fault. Its filter gives the writes that `pending` held. Reading cannot show that its test still catches it. |
| The transcripts of a save, a receipt and a recovery | They only gain `Identity`. |
| The puppets, the samples and the snapshot of messages | They add `Identity`, which a puppet ignores. So no benchmark checks it. |
| `bytes_read_by_status` | The same calls and bounds, through the shared `counting.rs`. |
| The model of tails | One closure takes a second argument, and still says no. |
| `Trio::dial`, `World::with_an_earlier_device` and `known-issues/faults/olddraft.py` | The same set-ups, through shared functions. |

## Three changes to the product

It also looked in these for a lost value, a value that comes back, and compactions that start again without end. It found none.

| Change | Why |
| --- | --- |
| be4409ed | A write repeats more lists, but only those of its ancestors, which every view with that write has. Spared values pass the same test as before. |
| 37aa67c7 | A cancel clears every wait, and the next begins after the lost seat. So each restart takes another lost seat. |
| `discarding.rs` in 062c1dbe | The keys that it skips were dropped afterwards anyway, and the early end uses the same condition. A refusal may name another of several old names. |
