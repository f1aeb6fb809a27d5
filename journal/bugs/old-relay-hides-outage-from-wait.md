# In a half-upgraded service, an outage counted towards a recovery's wait

**Found by** the tester of failovers (a model). It broke P71.

**How it showed.** Three guardians said yes to a thief, and the service was down for the whole wait. Their next wake reached a relay of 0.8.0, and the thief won within a second.

**Cause.** Only a newer relay [begins a generation after an outage](wait-ran-while-a-service-was-down.md).

**Fix.** A guardian takes each answer of a service's relay of 0.8.0 for a break. That only delays a yes, which R12's models allow.

**Not chosen.** Doing so only once the guardian has met a newer relay would leave the bug to those that have not.

**Test.** The case of this name.

**Cost.** Amid a rolling upgrade, each wake that reaches an old relay adds the time since the last one to the wait. If all of a service's relays run 0.8.0 and it is the only mailbox, upgraded guardians wait three times as long.
