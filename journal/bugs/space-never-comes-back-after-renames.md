# Devices cancelled honest compactions after renames

**Found by** the hostile simulator: `renames` 99000023, 99000076 and 99000105, of 400 seeds.

**How it showed.** Replaced values of any key were still held after 130 days. In each of the three, a device had objected to a compaction, and all waits had begun again.

**Cause.** A device refused a compaction that names any write which hides a value, without that value. But a write can come to hide one after the plan.
Say that a replaced note spares a value for a pending rename. The compaction names the note, and rightly leaves the value. Once the rename has settled, the note hides it, though the rename does so too.

**Fix.** The planner does as before. A device that checks asks only that one write outlasts the value and hides it in any view. No waiting compaction may name that write without the value.

**Test.** `a_compaction_goes_on_though_a_note_that_it_names_comes_to_hide_a_renamed_value`.

**Cost.** A check reads the other waiting compactions, but only in this case.

**Measured.** Before the fix, at least 22 of about 1,000 checks in `renames` seeds failed. After it, 2 of 867 did in seeds 99000000 to 99000199, and no seed was stuck.

**Left.** Those two are of one compaction, which named a write that the checking devices still needed. That is not traced.
Seed 99000019 then showed [another bug](news-resends-what-a-full-mailbox-refused.md).
