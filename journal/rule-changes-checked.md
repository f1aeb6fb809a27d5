# Model-checking the changes to R9, R10 and R17

**Decision:** three small models stand beside the one of [an epoch's votes](agreement-model-check.md).
Each is searched in full on every test run, in under a second together, and each must fail when the
old rule or a tempting shortcut is put in.

## The problem

The changes were argued as special cases of the first model, which was not extended. But that model
ends at the decision. It has no yeses, clocks or reports, and its liars face only one eligible
proposal. So it would have passed under the old rules too, and showed nothing about the new ones.

Adding epochs to it was not tried: one epoch already takes minutes at five ballots. The models of
several epochs take its result as given, that exactly one eligible proposal wins each prior state.

## The models

They are in `crates/kinfold-core/tests/agreement`. Run them with
`cargo test -p kinfold-core --test agreement -- closings:: epochs:: --nocapture`.

| Model | The adversary | Holds in every state | States |
| --- | --- | --- | --- |
| `closings.rs`: [two closings](two-closings.md) | A guardian closes for every proposal. Others see any subset of the closings. | A second commit needs the liar and a second eligible proposal. A replica stops exactly when it holds two commits. The honest commit alone, unless they are already too split. | 31 for 3 of 5, 127 for 4 of 7 |
| `epochs/changes.rs`: [yeses](one-yes-one-deal.md) and [a disowned seat](failed-guardians.md) | A thief rotates and deals junk for 3 epochs. The newcomer is put back at any time. The owner hears late. | No junk deal wins. Done and refused are both true. Once the thief rests, the change can end. | 1,504 |
| `epochs/releases.rs`: [the release](release.md) | Two clocks are wrong, commits arrive late, a recovery comes at any time, and a peer lies about bodies. | A recovery before the release keeps the body everywhere. Nothing goes early. A release and a recovery can each finish. | 3,380 |

| Put in | What fails |
| --- | --- |
| Stop for one guardian's two closings, as 0.1.0 did | progress |
| Leave a liar's closings out when looking for a second commit | two commits go unseen |
| Follow the highest closing, not the commonest | progress: a 2 to 1 split becomes 2 to 2 |
| A yes carries over, as in 0.1.0 | a junk deal wins |
| Wait for a newcomer that has disowned its seat, as 0.1.0 did | the change never ends |
| Refuse the change as soon as it does | a refused change wins |
| Drop by each replica's own clock, as 0.1.0 did | a saved body is lost, though every clock is right |
| Take a release after the recovery | a saved body is lost |
| Want every body after a recovery | the recovery never ends |
| Three wrong clocks | a body goes early |

## The changes of 0.7.0 to R5, R12, R14, R15 and R19

The first four run real nodes through every case within their bounds, in `crates/kinfold-core/tests/node`.

| Rule | Model | Cases | Holds in each |
| --- | --- | --- | --- |
| R5 | `live/losses.rs` | 24 orders of a lost save turning up, a wake and two devices' writes, for 4 kinds of write | Only a write without a condition replaces a save that it was not shown, and only its own device's. |
| R12 | `agreement/orders.rs` | 60 orders of a yes, the change that sets a wait, two wakes and a day | A yes counts only after the owner could see the request for the whole wait, and then it does. |
| R14 | `repairs/model.rs` | 27 histories of three pending writes, with each one damaged | Only the damaged write is lost, and none if a mailbox had it. |
| R15 | `agreement/orders.rs` | 27 ways in which one mailbox has missed a vote, is slow or is down | A snapshot is noticed exactly if a mailbox that answers has its vote. |
| R19 | `tests/agreement/moves.rs` | A phone that was put back may now make a new request. | One signer, who remembers all. |

## Handovers, a device's last key and a small proposal (R13, R17, R16)

| Rule | Model | Every state of | Holds in each | With the rule taken out |
| --- | --- | --- | --- | --- |
| R13 | `tests/agreement/handovers.rs` | Two deals and five changes or openings, each of which may crash, of any folder, sound or damaged | Only a handover for the deal that wins leaves. | A damaged folder sends the handover of a closing that the vault never had. |
| R17 | `models/objections.rs`, `AcrossDeals` | Five steps of cancels, new keys, guardian changes and a wait | The last key's cancel is heard, and a wait that nobody opposes ends. | A cancel, a new key, a guardian change and a wait lose the cancel. |
| R16 | `models/proposals.rs` | Up to four deals of a thief, of four sizes, in any order with its removal | The removal is stored and may be approved, and the deals go with the commit. | Four deals keep the removal out. |

The first restates its rule, and takes from R7 that no rival wins while a crashed folder can still be bound. The other two run a production replica, and their rules were taken out by hand.
The third has one thief's seat, a short chain and no proposal above a quarter of the room, which the default limits ensure. The second found
[a cancel that is still lost](bugs/two-unheard-keys-shed-a-cancel.md), and passes over exactly those orders.

## What they do not show

- The first runs the production `Closings` and `Vote::step`. The other two restate their rules, so
  only `tests/node` and the simulator tie them to the code. The code's own stall, where a cancelled
  change held up a release, was found by reading.
- In the two models of epochs, progress means that an end stays reachable, not that it comes in some number of wakes.
- Take-overs, and the changed R3 and R16, have [models of their own](journal-models.md).
