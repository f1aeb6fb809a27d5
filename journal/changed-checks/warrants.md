# Checks that changed with warrants

An object with no note is now [condemned, and deleted a week later](../warrants.md).

| Check | Was | Is |
| --- | --- | --- |
| Eleven tests in `tests/node/wakes/objects.rs` | The stray is gone at once | It is gone after 8 days of running. Where its timing was the point, it also has its warrant at the old moment. One has no running relay, and deletes the condemned object itself. |
| Two tests there about old heads | The named object is kept | It has no warrant either |
| `mail_comes_along_from_a_relay_that_has_let_go_of_facts_which_the_other_never_had` | Counts objects, as its set-up | Counts those with no warrant |
| `bucket/story.rs`, on a folder and on S3 | The objects add up to the photos | Those with no warrant do. After the deletion neither an object nor a warrant is left. |
| `fleet hostile --kind buckets` | No named object is deleted, and no stray is left in the calm | None is condemned either. Each stray gets a warrant within the same bound, and is gone 8 days later. |
| Three tests of stamps in `bucket/tests.rs`, one of them an expected failure | | Gone with the stamps. `tests/node/wakes/warrants.rs` has a copy whose original has written nothing since. |
| `second-trial-deletes-later-objects`, `restored-services-copy-deletes-objects`, `copied-cell-deletes-originals-objects` | Awaited the stamps' warning | Await the warrant. The copy then runs for ten days, and the original only for the last five. |
| `copy-deletes-originals-objects`, `remade-empty-cell-stops-erasing`, `zeroed-writers-stop-erasing` | Awaited the erasure | Let nine days pass first, also where an object must stay |

**A second reading** found three checks looser than before, and the others as strict.

- `run_days` gave up in silence if no patrol counted a day, and "the object is kept" then passed with no days gone. That is now a failed set-up.
- The two tests about old heads counted only objects with no warrant, and so allowed further ones. They again count all, and allow no warrant.
- The tests of stamps were the only check that a copy spares what an original on 0.9.0 has written since, and [that no longer held](../testing-objects-and-removals.md). `snapshot-of-other-release-deletes-objects` checks it.

**A third reading** of the tests and the first cases found them as strict as this table says. Each that counts objects with no warrant where it demands a deletion also waits out the week, except `bucket/story.rs`, which checks the deleted identity's instead.
