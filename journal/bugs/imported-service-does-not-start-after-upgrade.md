# A service that had imported under 1f96463d did not start after an upgrade

**Found by** the tester of the operator's tools (a model), before any release had it.

**How it showed.** Relays and commands failed with "missing field `claim`".

**Cause.** The signed layout had got a required field.

**Fix.** The claim was made optional, and then went altogether when imports stopped vouching. An old relay is signed and sent as before.

**Tests.** The case of this name.
