# One edit by an earlier release stopped all reads of a metered sleeper

**Found by** a tester of the fixes to values (a model), on the real programs.

**How it showed.** A phone of 0.9.0 edited a note while a tablet slept through a compaction. The tablet then answered `busy` for every key until it had an unmetered link.

**Cause.** A write without notes tore the whole view, even if nothing before it had been dropped.

**Fix.** Such a write tears nothing if no release names a fact between it and the value, and it lists no later write. Any write that may end a moved value tears only its own key. See [the decision](../a-sleepers-view.md#narrowed-to-one-key).

**Tests.** `a_metered_sleeper_shows_an_earlier_releases_edit_if_nothing_before_it_was_dropped`, `a_metered_sleeper_reads_other_keys_while_one_may_have_lost_a_rename`, and the case of this name.

**Cost.** A row for each such write. While one is there, a read walks its key's history.

**Left.** That key, a list that reaches it, and reads of everything such as `changes` still wait. A dropped edit cannot be told from a dropped rename.

No reader can cure that for a writer of 1f96463d. Take one history in which it edits a note twice and then saves it again, and another in which it renames that note, saves under the old name, and replaces the new one by a film.
After a compaction, the sleeper gets two facts without bodies and one write without notes in both. It must show the write in the first, and must not in the second. These rules were worked through on paper:

| Rule | Why not |
| --- | --- |
| Pass over dropped facts that are runs of their own | Peers join runs, so edits look like a batch as soon as a relay has had them. |
| Pass over those of a seat that has not said that it reads lists, since 0.9.0 wrote no batches | That word is a letter of its own, which may be late or held back. [Silence proves nothing](../a-sleepers-view.md), and the price would be a wrong answer in place of a wait. |
| Show the old value beside the new one | A replaced value would show after each plain edit. |
