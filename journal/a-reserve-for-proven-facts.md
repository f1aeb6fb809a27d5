# A reserve for proven facts

[A share and a proof](a-share-and-a-proof.md) has since built most of this. The rest of this page is from before that.

**Decision:** not built. The rule ends [the blocked recovery](bugs/thief-and-relay-block-recovery.md) only among phones and relays that all follow it. Beside 0.9.0 it either changes nothing, or lets a thief block a recovery alone.

## The rule

A relay sends a fork's hashes from the head that a closing names downward. Only facts that those prove may use the reserve. A run that goes on past the head is cut there, and the closing vouches for it in place of the device's signature.
The union that a replica must hold is then what guardians took on a device's word. What a relay took, or makes up with the thief, no longer adds to it.

## The trial

Three real journals, with real signatures, each closed a rotation on other forks of a thief's. The test decided which runs could use the reserve, so no message was built. The table says how many of the three then took the epoch over.

| A relay's run may use the reserve | A bad relay offers junk forks | No bad relay, and 32 forks at each guardian |
| --- | --- | --- |
| Always, as today | **0** | 3 |
| Only if proven, and the honest relay sends proofs | 3 | 3 |
| Only if proven, and the honest relay runs 0.9.0 | **0** | **0** |
| If proven, or if the relay says that it runs 0.9.0 | **0** | 3 |

A relay of 0.9.0 sends no hashes, and only the relay itself says which release it runs. So a guardian has two choices.

- **It trusts such a relay as today.** A bad relay then says that it runs 0.9.0, and the bug stays.
- **It does not.** A thief who gives each guardian 32 forks then blocks guardians that meet only through honest relays of 0.9.0. That recovery ends today.

## The cut breaks it too

A guardian could keep an old relay's runs aside until it reaches the head, and work the hashes out itself. That needs room for a whole allotment for each relay, and still leaves this:

1. The thief gives guardian A the fact `a`, and the honest relay `a` and `b` in one run, signed on `b`.
2. A closes on `a`, and is lost. B gets the run, and keeps only `a`. Its next closing names `a`.
3. The relay is wiped. B now has the only copy, without a signature on it.

A replica of 0.9.0 answers `Refused` to that run, as the trial showed. So no such relay, guardian or recovering phone ever gets what B's closing names. Today B keeps and passes on the whole run.
Keeping `b` for them does not help: a guardian of 0.9.0 names it in its next closing, which proves it to all.

A closing must also not stand in for the device's signature. A lying guardian could then name a fact that no device has signed, which R1 rules out today.
The cut run has to keep the signature, with the hashes of the tail that it covers.

## What it would take

- A release that refuses relays of 0.9.0 as sources, in a journal whose holders all say that they follow the rule.
- Runs with a tail of hashes, in the store, on the wire, in repairs and in backups.
- The same proofs from a quorum's receipts, from a vault's heads, and through parents. Each of those opens the reserve today.

Guardians that are wiped or replaced amid a theft would still add a share each, since their closings name it.
