# A relay of 1f96463d could keep no trunk to an upgraded one

**Found by** the tester of the operator's tools (a model), before any release had it.

**How it showed.** Each trunk ended with a malformed frame, so wakes failed amid an upgrade.

**Cause.** A message that had a boolean had got a third value.

**Fix.** That value has a message of its own, which only an upgraded relay is sent. [The design](../revisions-between-relays.md) has the costs.

**Tests.** The case of this name, and `a_trunk_of_the_first_revision_says_whether_it_serves_by_these_bytes`. Only the case was seen to fail.
