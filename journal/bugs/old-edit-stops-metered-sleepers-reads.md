# One edit by an earlier release stopped all reads of a metered sleeper

**Found by** a tester of the fixes to values (a model), on the real programs.

**How it showed.** A phone of 0.9.0 edited a note while a tablet slept through a compaction. The tablet then answered `busy` for every key until it had an unmetered link.

**Cause.** A write without notes tore the whole view, even if nothing before it had been dropped.

**Fix.** Such a write tears nothing if no release names a fact between it and the value, and it lists no later write. Any write that may end a moved value tears only its own key. See [the decision](../a-sleepers-view.md#narrowed-to-one-key).

**Tests.** `a_metered_sleeper_shows_an_earlier_releases_edit_if_nothing_before_it_was_dropped`, `a_metered_sleeper_reads_other_keys_while_one_may_have_lost_a_rename`, and the case of this name.

**Cost.** A row for each such write. While one is there, a read walks its key's history.

**Left.** That key, a list that reaches it, and reads of everything such as `changes` still wait. A dropped edit cannot be told from a dropped rename.
