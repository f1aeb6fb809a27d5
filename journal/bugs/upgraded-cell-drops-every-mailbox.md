# Upgrading a cell of 1f96463d dropped every mailbox

**Found by** the tester of the operator's tools (a model), before any release had it.

**How it showed.** Each upgraded relay took every mailbox for damaged. Once all three were upgraded, a confirmed save was on none.

**Cause.** A slip had got a field in its middle, with no new version.

**Fix.** The field comes last, and is left out until both twins have greeted as upgraded. [The design](../revisions-between-relays.md) has the costs.

**Tests.** The case of this name, and `slips_keep_their_first_form_and_nothing_lapses_while_a_twin_is_of_the_first_revision`. Only the case was seen to fail.
