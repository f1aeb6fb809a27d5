# Model checks of the later changes to R5 and R13 to R17

Each of these changes had only an argument. A reviewer who wrote none of them (a model) checked the arguments and added the checks. Paths are in
`crates/kinfold-core`. The wrong rules of the first two rows and of R17 are part of the tests. The others were put into the production code once, by hand.

| Change | Check | What it tries | Wrong rule on which it fails |
| --- | --- | --- | --- |
| R13: an earlier release's folder keeps its earlier closings | `tests/agreement/upgrades.rs` | Five changes, each of which may crash, and then any folder at the upgrade | Keeping closings beyond the last commit. Trusting a folder under repair. |
| R15: a last change with no seats | The same | Any folder that a copy has opened, with any vault that there has been | Ignoring the folder's statements. Going by its count alone. |
| R14, R5: parked saves | `tests/node/repairs/twice.rs` | Each kind of later write, parked too or not | Taking parked logs in any order. |
| R16: repeated deletes | `check_stuck_writes` in `tests/node/space/full.rs` | Every two stuck puts and deletes, or four in the ignored test | Replacing settled values that the first delete never saw. |
| R5: old discards | `src/node/fuzzing/story/discards.rs` | Each old write, later write and write of a device that is behind | Letting the delete descend from all that the device holds. |
| R16: a base that is taken back | `src/journal/tests/models/bases.rs` | Every four closings, with all that a full peer may hold | Planning with facts that the peer lacks. |
| R17: stripped facts | `src/journal/tests/models/stripped.rs` | Every order of a fork's facts, with and without bodies | Vouching despite an unproven gap. |
| Handovers | `src/node/fuzzing/story/wraps.rs` | Every set of sound handovers after a false wrap | Needing one particular guardian's. |

The first two rows are an abstract model, since the suite cannot run an earlier release. `tests/formats/backups.rs` in `crates/kinfold` ties it to real folders.
The rest run the production code. The check of bases covers the choice of the new base, and not the moment at which the old one is deleted. That of
handovers covers one deal, and says nothing of secrecy.

## Why two commits stay impossible

**R13.** A closing that now stands is of an epoch whose commit the folder holds, since the rule for closings beyond the last commit still applies. So a quorum
has closed for the winner. Even if this closing is for a rival, the rival cannot get a quorum.

**R15.** A vault can help a second commit only if it has forgotten a vote or closing. If the folder holds one, its version is one that the vault has not
used, and the seat is lost as before. If the folder holds none, vault and folder are like a snapshot of the whole disk, which is a known issue.

## What the checks found

- Parked writes were saved again in the wrong order, or not at all: [wrong-parked-write-saved-again.md](bugs/wrong-parked-write-saved-again.md).
- A folder under repair kept an unsaid closing that lacks a receipted fact: [unsaid-words-came-back.md](bugs/unsaid-words-came-back.md).

## What they leave

The model of R13 exempts one history, which the argument had named. An earlier release closes an epoch, completes its commit and then fetches a fact, all
in one change that crashes. The guardian goes on from a backup, receipts that fact in the same epoch, and closes two epochs. Then the crashed folder is put back at the
upgrade. Its closing stands, though it lacks the fact. That makes no second commit, but a take-over by that commit's closings could miss the fact. The
vault has only its last closing, so nothing tells this folder from a sound one whose commit may be the last copy.

`known_issue_a_crashed_folder_of_an_earlier_release_keeps_a_closing_that_lacks_a_fact` runs the model without the exemption. A cure was tried in it: a closing goes if its folder has a fact that it does not name.
That ends the fault, but also drops the commit from a sound backup that has a later save, and a recovery that needs that copy then never ends. That takes no crash, so the rule stays as it is
(`doubting_that_closing_would_cost_a_sound_folder_its_commit`).

## The last changes to R16 and R17

These run real nodes, in `tests/node`. Each has an ignored test with the wider bounds in brackets. The wrong rules were put into the production code once, by hand.

| Change | Check | What it tries | Holds in each |
| --- | --- | --- | --- |
| R16: when a base is taken back | `agreement/bases.rs` | Every order of up to three of four meetings (four of six, with and without restarts), and then the only source is lost | No base goes that a quorum has vouched for. The recovery ends, and its next save is acknowledged. |
| R16: deletes in the spare log from half of the quota | `space/spare.rs` | Every two (four) puts and deletes of two keys, with a concurrent put, in a journal with room and in a full one | The values are as R5 says. A write is acknowledged exactly if all up to it fit, and only if it is held. |
| R17: a no against a request | `cancels/model.rs` | Every order of a cancel, two cancels or an objection, with the yeses and another commit (each kind, and one more wake) | No deletion outlasts the no, and the no stops no later one. |
| R17: a cancel whose seat ends | `cancels/leaving.rs`, with no wider test | A cancel before each wake of the agreement on a removal or a recovery | The values stay exactly if it was passed on, and later compactions go on. |

| Wrong rule | What fails |
| --- | --- |
| Take the first base back at once | A save follows a base that fits nowhere. |
| Keep it if any guardian has vouched for it | The recovery never ends. |
| End the recovery while it is in doubt | A save follows a base that fits nowhere. |
| No spare log below the quota | A delete waits for a later put. |
| The spare log for every delete | A delete passes a pending put. |
| A removal leaves a proposed deletion | The deletion outlasts the no. |
| A cancel leaves another device's request | The same |
| An objection to the question is no cancel | The same |
| A cancel counts only once it is committed | The same |
| A phone's earlier cancel is not done with its later one | The no comes back, and ends a later deletion. |
| A removed device's cancel does not count, or not after a recovery | The values go early. |

The second and third found no fault. The wider check of bases found that [a base which comes back held up saves](bugs/base-fits-nowhere.md#a-base-that-came-back). It also showed a fault in a test: the lost guardian of `a_base_that_fits_nowhere_is_replaced_though_the_lost_guardian_vouched_for_it`
had no room for the base, and so had never vouched. It now has room, and the test asserts that it holds the base. The fourth came with [its fix](bugs/removal-sheds-compact-cancel.md).
