# A guardian erased keys and facts that the chain still needed

Cases: demoted-guardian-resigns-at-once, promoted-friend-leaves-early, promoted-friend-resigns-unheard, reseated-guardian-erases-old-seat, metered-deal-loses-shares, metered-change-never-done,
metered-guardian-withholds-closing, metered-leaver-withholds-closing and unseated-phone-cannot-drop-copy. Found by the testers of agreement and recovery, of earlier leads and of the review's suspicions (models).

**How it showed.** Acknowledged saves were lost, or a recovery never ended, though quorums of the old and the new guardians were alive.

**Cause.** A phone decided what it owed by the role that it had last noted, and by whether it was behind or had confirmed a deal.

**Fix.** It decides by the chain.

- `resign` only records a wish. A phone leaves at once only if it is a friend, and no key of its own can have been given a guardian's seat.
- A phone that any guardian change has replaced stays until it is relieved (R10), whatever its role and its notice.
- At the end of its notice it asks a peer whether it has been replaced, and leaves without an answer only 30 days later.
- A notice begins again when the phone gets a seat. A phone without one starts its notice at once, says `Unready` to any change that would seat it, and asks a peer before it leaves.
- A guardian that gets a fresh seat while it is behind keeps its earlier keys. They close an epoch once all that they vouched for is back.
- It keeps the seal key of each open deal, confirmed or not, and of every deal since the first closing that it owes.
- On a metered link it fetches what a take-over needs while no quorum has taken over, and for a late closing while too few closings are whole. So does a leaver.

These only make a phone keep or fetch more, so the model of R10 holds as it is: it assumes that leavers stay until a quorum has taken over.

**Tests.** `tests/node/leavers.rs`.

**Cost.** A leaver that has resigned keeps the data for good if the new guardians never take over. A friend with an unused acceptance gives 30 days' notice. A metered guardian may fetch large values for a closing
that turns out not to be needed. Vault contents 4 has a field for the earlier seats.

**Given up.** Erasing the old seat once a peer has sent all that it has: an empty relay makes that true. A first copy of a journal still waits for an unmetered link, also after a lost data folder.

**A test changed.** `years.rs` compared the median bytes of a guardian's wake in two periods. Half of all wakes carry a large value: in both periods the 49th percentile is 17 KB and the 51st is 73 KB.
A few more fetches moved the median across that gap. The test now compares both quartiles, with the same bound.

**Two more cases** were found by the tester of seats and agreement (a model), and have tests in the same file. In resigned-newcomer-leaves-unheard, which the fix above caused, a notice ran offline and one wiped relay's denial ended it.
A phone that has confirmed a seat now starts its notice only in a wake, and a denial counts only from all mailboxes in reach. In promoted-in-draft-resigns-unheard, a genesis had seated a friend as a guardian without its word. That phone now gives notice too.
