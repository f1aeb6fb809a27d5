# In a half-upgraded service, an outage still counts towards a recovery's wait (gap in a5070a21)
**Promise.** P71, R12. **Trigger.** Three yeses to a thief. All relays are down for the whole wait. The guardians' first wake reaches a relay of 0.8.0, and the next a new one.
**Came.** The thief wins within 1 s. With only new relays (the control) he does not.
**Cause.** Only a new relay runs `note_attended`, so the old one shows an unbroken generation, and the yeses are released. It is near "a relay of 0.8.0 shows its downtime only until ..." in journal/a-wait-needs-proof.md.
**Repeats.** 2 of 2; the control passes.
**Cure to try.** As in e33a8980: a guardian that has vouched takes no look through a service's old relay as proof.

Found by the tester of failovers (a model).

**Open.** No cure has been tried yet. The case is in known-issues/cases/theft/.
