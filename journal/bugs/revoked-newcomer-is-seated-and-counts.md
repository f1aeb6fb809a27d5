# The revocation of a proposed seat was thrown away

Case: revoked-newcomer-is-seated-and-counts. Found by the tester of thefts (a model), on 9aba19a7.

**How it showed.** Bob's phone confirmed a seat in Cy's guardian change, and was stolen. Bob removed it and delivered the revocation. The change then seated the phone as sound, and its yes let a thief recover Cy.

**Cause.** Replicas took a revocation only for a present holder or a leaver.

**Fix.** They also take it for a seat that an open change names. That ends the newcomer's access, and its `Ready` [stops counting](../failed-seats.md). The proposer refuses the change, naming it.
A comparison sends standing statements first, so it sends the revocations again after the proposals. Members keep them in the vault, in case the change is proposed again.

**Tests.** `a_change_whose_newcomer_is_revoked_is_refused`, `a_revoked_newcomer_is_seated_as_revoked_if_the_change_was_accepted` and
`a_newcomer_stays_revoked_when_its_change_is_proposed_again_in_the_next_epoch`.

**Cost.** None for a save. A revocation crosses twice if the peer also lacks a proposal. A vault keeps as many revocations of seats that were never given as a roster has holders at most.

**What remains.** A mailbox cannot keep the revocation of a seat that it has never heard of, since anyone can sign such ones without end. That seat counts until Bob's next wake.
A phone or relay of 0.8.0 still takes the revocation only after the commit.
