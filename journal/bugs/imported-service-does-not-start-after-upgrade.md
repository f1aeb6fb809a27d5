# A service that had imported under 1f96463d did not start after an upgrade

**Found by** the tester of the operator's tools (a model), before any release had it.

**How it showed.** Relays and commands failed with "missing field `claim`".

**Cause.** The signed layout had got a required field.

**Fix.** The claim is optional, and an old relay without one is signed and sent as before. [The design](../revisions-between-relays.md) has the costs.

**Tests.** The case of this name, and `an_old_relay_without_a_claim_is_signed_and_sent_as_its_key_and_whether_it_is_awaited`. Only the case was seen to fail.
