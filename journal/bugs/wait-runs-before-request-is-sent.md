# A recovery's waiting period ran while the owner could not see the request

Case wait-runs-before-request-is-sent, found by the tester of thefts (a model), who also suspected the second half.

**How it showed.** Three guardians said yes to a thief, and each one's link died after the relay's first answer. The owner synced daily and saw nothing, and after two days the thief had won.
The same happened if the mailboxes were wiped after they had got the request.

**Cause.** The wait began once a peer had answered, which is before it is given the stance. Nothing looked at the request again after that.

**Fix.** A guardian notes which peers show that they hold its stance, by an equal digest or by a comparison that does not ask for it. The wait begins once a member or a home mailbox has.
It begins again if all those peers have since shown that they lack it. Before it lets the yes count, the guardian hears one of them again, or else finishes its comparisons.
All this only delays a yes, which R12's models allow at any time.

**Given up.**

- Waiting until a peer is level. A metered guardian, or one whose mailbox a thief has filled, never is, so no recovery would end.
- Beginning again whenever any mailbox lacks the stance, or without limit. One bad relay could then block a recovery. A wait begins again at most twice for one stance.

**Tests.** `tests/node/consent/waiting_period.rs`.

**Cost.** None for a save. While a request with a waiting period is open, each comparison writes one small row on a guardian.

**Since replaced.** This rule [missed most losses](wait-counts-without-proof.md).
