# A discard brought back another key's value, filled the journal, or took minutes

**Found by** a tester of the fixes to values (a model), on the real programs. All were caused by [the fix that saves a moved value again](old-edit-settles-refill-of-discarded-rename.md).

**How it showed.** A phone that had not synced discarded a rename's new name, and so undid another device's edit or delete of the old one. Discarding a film's rename took its room twice more, and answered `full`. Discarding two batches that shift 256 values took minutes.
Two devices' discards gave the old name two values, a discard waited for an unmetered link, and a device of 1f96463d no longer listed the old name's orphan.

**Cause.** Each discard searched for old names and saved their values again, even if nothing could settle the move any more.

**Fix.** It does so only while the orphans can settle: a device may run 0.9.0, their seat has not been removed, or a part of their batch is live. Otherwise a discard writes only its own key. The search also stops at a name that an earlier discard has saved again.

| Other cures | Why not |
| --- | --- |
| Refuse until the old name is discarded | That discard is the same save, and undoes the same edit. Each half of a swap would also wait for the other. |
| Save a copy that ends with its original | The orphan that vacates the old name would end that copy too. |
| Spare the value with no new put | A spare binds only the write that lists it, and not the orphan. |

**Tests.** The case of this name, `discard-of-renamed-film-is-full`, `discard-of-reordered-list-takes-minutes`, `two-discards-double-old-name`, `metered-discard-never-arrives`, `discard-hides-old-names-orphan-from-released-laptop`, and `the_discard_of_a_new_name_undoes_no_delete_of_the_old_one`.

**Cost.** A discard no longer guards against [an edit that arrives after its device's word of an upgrade](delete-of-orphaned-new-name-loses-value.md).

**Left.** While the orphans can settle, a discard still saves the old name, with each of those faults. One has a test: `known_issue_a_discard_undoes_no_delete_though_a_device_has_yet_to_upgrade`. It still compares each moved value with each key of its batch. That is preferred to losing the value.
