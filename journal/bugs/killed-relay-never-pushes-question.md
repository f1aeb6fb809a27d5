# killed-relay-never-pushes-question

- **Promise:** P275, P277.
- **Trigger and result:** A relay killed within about 100 ms of confirming a recovery's request sends no push for it after its restart, visible or silent, so the owner's device is not warned until it wakes by itself.
- **Cause:** `crates/kinfold-core/src/relay/waking/needs.rs:83`. Notes stay in memory until the next plan (`PLAN_EVERY`), after the upload is confirmed, and nothing works them out again from a mailbox. By the code, a later answer of another guardian notes it again.
- **Repeats:** 2 of 3 kills in the script, and 1 of 1 by hand. The control (kill 1 s later) passes.
- **Cure to try:** Work out a mailbox's open needs when it is loaded or swept after a start.

Found by the tester of connectors (a model).

**Open.** Each further yes is a new chance for the push, and a recovery needs a quorum of them. Two cures were worked out against the code, and neither was built.

| Cure | Harm |
| --- | --- |
| Work the needs out again after a start. | A record does not say when its phone was last heard, since an idle wake writes nothing. So each restart would push all open questions again, to phones that have seen them. |
| Confirm a request only once its notes are stored. | The guardian's next wake finds the mailbox level, and gives nothing again. So the notes must commit with the request, but a service keeps them in another cell. |

**Test.** `known_issue_a_relay_that_crashes_just_after_storing_a_request_still_pushes_the_owner`. The script is a race, which would pass now and then.
