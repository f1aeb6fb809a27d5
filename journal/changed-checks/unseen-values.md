# A write does not replace what its device has never held

The model in `hostile/check/seen.rs` had a write replace all that the writes which it replaces had replaced. R5 does not: [a write carries on only its ancestors' lists](../lists-of-hashes.md#a-list-counts-as-parents-did).

In `months --cells` 41005611, at 262d347a, a device that was being removed overwrote another's pending film. A third device held that orphan and not the film, and edited the key. The film stayed, and the model called that wrong.
But the orphan may be a thief's, and nobody else had seen the film. The model's own rule is that any value stays which the writer's device did not show.

The change is for a value that the writer's device lacked, and that it reaches only through another phone's unsettled write.

| On a device where | Was | Is |
| --- | --- | --- |
| That value is an orphan, or the write between them counts | It must not show. | The same |
| Neither is so | It must not show, and the last write excuses its absence. | It may show, and the last write excuses nothing. A blind or repeated write still does. |

So one demand has become its opposite. With this change alone, that seed passes at 262d347a, and 300 seeds each of `edits`, `repairs`, `snapshots` and `batches` from 33000000 pass this check on separate relays.

**Not shown:** that the new demand catches anything. A write that carries on every list was planted, and that one seed still passed.

**A second reading** of the diff found that the rule is older than this change, and that the model follows it. The value must be absent from the writer's device, and each path to it must lead through another phone's write that is not acknowledged there.
Orphans and blind writes are judged as before. The reading ran no seed, so the new demand is still not shown to catch anything.

**A third reading** found the model no weaker than R5, and has shown that the new demand catches something. `a_value_stays_only_if_the_editor_lacked_it_and_an_orphan_had_replaced_it` gives the model five histories, and in each it allows just one of four screens.
The test fails if the last write excuses the value's absence. The planted write that carries on every list fails `an_edit_does_not_vouch_for_the_list_of_a_write_that_becomes_an_orphan`.

The seeds seem not to reach that order. With that fault, `months --cells` 41005611 and 400 seeds of `repairs` from 77000000 pass. So do they, and 400 of `edits`, if a write carries on no hashes at all.
