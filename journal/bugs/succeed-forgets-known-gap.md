# `succeed` forgot a save that a wake had left half fetched

**Found by** the tester of people's stories (a model), on the real programs.

**How it showed.** After a wake that was too short for a film, `succeed` went ahead without it. The same held for a backlog of notes.

**Cause.** The heads that peers had named were only in memory, unless a metered link had kept them back.

**Fix.** A device stores those heads in a row, and each counts until it holds that hash. A log that ends in a chunk counts too, which covers most of what 0.8.0 has left.

**Given up.** Reading the stored receipts, since a receipt is stored only with its facts. Clearing the row after a whole wake, since a wiped relay would then make the device forget.

**Cost.** While a device fetches another's saves, it reads one small row for each frame, and writes it once for each new head. That rides on the commit of the fetch.
A wake that hears of a new head and stores nothing else now ends with a commit. A device's own save costs the same. A named fact that never comes makes a later `succeed` need `--partial`.

**Test.** `a_wake_that_leaves_saves_unfetched_is_remembered`, which fails on 0.8.0.
