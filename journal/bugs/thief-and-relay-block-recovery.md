# A thief and a bad relay can block a recovery (K10, open)

Known before 0.6.0's testers. **Fixed but for tails** by [a share and a proof](../a-share-and-a-proof.md), which has the cost. The tests are `a_thief_and_a_bad_relay_cannot_block_a_recovery`,
`a_thief_who_fills_a_mailbox_after_each_of_many_wipes_cannot_block_a_recovery` and `a_mailbox_that_is_filled_anew_after_each_wipe_takes_no_room_from_a_recovery`. The rest of this page is from before that.

**How it shows.** A stolen device gives each guardian another fork, and their closings name these. While each guardian waits for the others' forks, a
relay hands it junk forks that the thief has signed, until its reserve is full. No guardian can then take the epoch over. With the junk offered by
the device alone, the same test passes.

**Cause.** Until a run reaches the head that a closing names, nothing shows that it leads there. None can be dropped later, since a fact that one
survivor has receipted may be acknowledged, and the room is bounded.

**Other forms.** Three tests without a liar did not block a recovery: four thefts in a row, 25 replicas that were each filled
differently, and 24 mailboxes that held only the commits. So the other two in docs/guarantees.md have no test.

**Cures that were thought through, and not built.**

| Cure | Why it fails |
| --- | --- |
| Refuse a run that has the awaited position and another hash. | It passes the test, whose forks have one fact. With two, each junk fork ends below the awaited position. |
| Give each relay a reserve of its own. | Each guardian then holds other junk, and its next closing names that. The next take-over needs five such reserves. |
| Drop what no closing names once the reserve is full. | The guardian may have receipted it. And the bad relay fills the room again before the other is heard. |
| Take only what both relays offer. | A bad relay then blocks a recovery by withholding. |
| Go back to today's rule after a long wait. | The thief can cause that wait, as the table below shows. |

## The attempt: proving a fork from its head

It was built in the journal's rule for room, and given up. A relay first gives its runs last first, with hashes in place of bodies. A fact is **proven** if a closing
names it, or a proven fact does, and the phone keeps a row for each. A relay's run may use the reserve only if it is proven.

**What breaks it.** A run has one signature, on its last fact, so nobody can cut it short. A thief can give a guardian the fact `a`, and the honest relay `a` and `b` in one run. The guardian's
closing names `a`, and the relay can pass that on only with `b`, which nothing proves. Call `b` the run's **tail**. If the real fork goes on from `a`, each tail also costs a branch.
So the rule got a bound on the runs with a tail that each relay may bring.

Each case ran on real replicas with real signatures: three surviving guardians that the thief has each filled differently, and an honest relay between them. The table says whether all three take the epoch over.

| Case | Today | No tails | 64 for each relay | Any number |
| --- | --- | --- | --- | --- |
| A bad relay offers 1,408 junk forks of 1, 2 or 9 facts. | no | yes | yes | not run |
| A bad relay gives a real fork of 1,408 facts, with a tail on each. | no | yes | yes | **no** |
| No bad relay. The thief gives the honest one a real fork with 30 tails. | yes | **no** | yes | yes |
| No bad relay. The same, and two guardians pass on 30 more each and are then lost. | yes | **no** | **no** | yes |

Each bound that stops the bad relay lets a thief alone block a recovery that ends today, which is worse than the bug. A bound between the last two does not help. Each guardian takes other tails
from the bad relay and names them in its next closing, so the reserve must hold the bound five times over. The honest relay can then be given all of those as tails.

The rule failed at this level, so it got no messages, and the simulator was not run on it.

**What might still work.** None has been built.

- Guardians sign the tips of all that they hold before they give it, and those prove facts too. An honest relay's tails then come only from what it took on a device's word, which one share bounds.
  That takes a new statement, the paged proofs, a count for each relay, and a reserve of about twice the size.
- A replica keeps only the proven facts of a run, with the tail's hashes in place of a signature of their own. That changes R1, the stored runs, repairs and backups.
- Each closing's guardian states a hash and its author's signature for every 256 KB of its unsettled facts. A relay can then cut a run there, which ends the tails, and a phone keeps a stretch in memory until it reaches such a hash.
  Today's trails cannot stand in, since a thief can make his forks longer than they are. It changes how every run is taken in, and closings of 0.8.0 would stay exposed.

## A thief alone (K48, open)

`known_issue_a_thief_who_fills_a_mailbox_after_each_of_many_wipes_cannot_block_a_recovery` shows the form with too many sources, on real journals. While the closings wait for facts, a mailbox is wiped 44 times, and a thief
with one seat and altered software fills it each time. It then does what the bad relay does, so it needs one of the two cures above. The form with a third theft still has no test.

## A second attempt: an account for each relay

This was meant for both forms, since a wiped mailbox keeps its account. It was tried on three real journals, with the test counting the branches that each relay brings.

| Case | 64 branches for each relay | 640, which ten sources can need |
| --- | --- | --- |
| No bad relay. The thief gives each guardian 64 forks. | **blocked** | ends |
| A bad relay fills its account at each guardian with other junk. | **blocked** | **blocked** |

The guardians pass the junk on through the honest relay, which fills that account too. Both failing tests begin with a rotation, so the thief is still a device, and his junk looks like any pending save.

**Signing every fact** would end the tails of the first attempt, but only if replicas refused longer runs. Devices of 0.8.0 make those, and must go on syncing. A thief can send just what they do. So that cure needs a release that shuts them out.
