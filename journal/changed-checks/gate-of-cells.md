# Checks that the gate of cells changed

[The second reading](#second-reading) narrowed four of them.

| Check | Was | Is | Why |
| --- | --- | --- | --- |
| The audit of cells | A shown receipt had to be on two disks, or replaced there by one with a higher version. | One with a lower version counts too, if it vouches for each fact that the shown one names. | Seed 77200147 of `liars` showed version 4 of a liar's receipt, which names nothing. Before any sync, version 3 replaced it, which names a fact. An honest receipt that is replaced before a sync is on no disk either. Failing the mailbox's rounds in that case would keep the old check, but would let a liar keep a journal `Busy`. Such a receipt counts as lost once the disks with its replacement are. |
| `as_of` | A word's date could be as late as the clock of the relay that the guardian had dialled, if its own was ahead too. | As late as the dates that relays have given that guardian, if its own clock was ahead too. | The dialled relay may only forward (seed 91000017 of `honest`), and a bad relay can give any date (92000056 of `liars`, by a flipped bit). Both are the documented limit of two clocks that are ahead. |
| `months` | Guardians gave second yeses only if the owner lacked two established devices. | Also if a guardian has left that has failed. | R17 then asks the new guardians for a yes, and the story had nobody to give it. See [the trace](../gate-of-cells.md#months-on-a-service). |
| `an_empty_disk_and_one_that_may_be_old_make_nobody_sure` | Demanded that the cell stays in doubt. | `if_a_twin_restarts_sooner_…` plays that order, demands `Refilling` in every answer throughout, and then a gap. | The doubt now ends in a write-off. |
| The model's refutation that an empty disk heals | | The same, with the ways out left off. | |
| `a_ban_ends_though_its_line_went_while_its_relay_was_down` | Waited for `Done`. | Waits for `Denied`, and no longer for a minute. | An empty mailbox never says `Done`, so it could not have passed. |
| The audit, after a start | It looked for lost statements at the start, and whenever commits or facts were fewer. | Also at the first change after a start. | In seed 92000088 of `releases` a relay dropped its rotten disk and was refilled within one sync, so the audit went on believing that it held a receipt. |
| `bounded` | A relay could pass its limit by one statement. | In a cell, by three. | In seed 93000806 of `liars`, a liar gave each twin another closing of the largest size. Each took one, and a twin must take all that another has. |

## Second reading

It read the diffs and replayed two seeds. The edits below have been made, but for one part: no test reaches `compacted_past_a_leaver`.

| Check | Verdict |
| --- | --- |
| The audit's bettered receipts | Sound reason, but wider than its row says. **Narrow it.** |
| `as_of` | Sound for a bad relay. For honest ones it is an exemption. **Narrow it.** |
| `months` | Sound reason, but it gives yeses that R17 does not ask for. **Narrow it.** |
| `bounded` | Looser with a sound reason for liars. For all other kinds it is a raised limit that no seed needed. **Undo that.** |
| `if_a_twin_restarts_sooner_…` | As strict. It has the same three disks, with the empty and the old one swapped. Its loop would pass with no answer at all, but the next lines demand a `Lost` gap from each relay. |
| The model's refutation | As strict. It is now the control for a search that must heal. |
| The ban | Stricter. A banned journal gets `Unadmitted`, never `Denied`, and the minute of grace is gone. |
| The audit, after a start | Stricter. It looks again at all that it believed a disk to hold. |

### Bettered receipts

The audit still sees any run, commit or other statement that is shown too early. A receipt passes only if two sites have already synced one that counts for all its facts, so no acknowledgement can rest on one disk.
But it can now miss two things.

1. **A receipt that was refused for any other cause.** `has_better_receipt` compares no versions, and takes an equal receipt for a better one. For a receipt of the next epoch it compares no heads either, since `counted_heads` is empty.
   So a copy with a spoilt signature counts as safe, though no disk has it. A relay that showed one used to fail.
2. **An answer that goes back.** The row says that such a receipt is lost once the disks with its replacement are. The code marks it lost once one is. `is_anywhere` is false for a receipt that no disk ever had,
   so every later answer is excused, with no gap admitted, while two sites still have the replacement. That is caught only if the replacement was itself shown or confirmed.

**Edit.** In `Journal::has_better_receipt`, add `&& held.version < receipt.version && !self.vouches_for_all(rows, &self.epoch, receipt, &held)?`. Seed 77200147, as its row tells it, meets both.
In `Copies::is_anywhere`, also count a disk for which `seen.state.absent.get(&item) == Some(&Absence::Outlived)`. Then replay 77200147 and 92000125.
A forged receipt with a higher version and fewer heads would still pass, since a mailbox refuses it before it looks at the signature.

### `as_of`

The row joins two changes. The first took the clocks of the journal's twins in place of the dialled relay's. That was as strict, and was the cure for the honest seed.
The second takes whatever dates reach the guardian. A bad relay can indeed give any date, and the guardian cannot tell it from a clock that is ahead. The manual now says so.
But the relays under test now set their own allowance on every seed. If an honest relay or a forwarder gave too late a date, the bound would move with it.

**Edit.** Pass `AsOf::sent` the relays' hosts and `weather.has_tampered`. Until a relay has tampered, cap `relays_s` at the greatest `ahead_s` of those hosts.

### `months`

R17 does ask for that yes, so a story without it demanded too much. But it asks only for a wait that was running at the guardian change, and only if the leaver never spoke.
`has_mute_leaver` holds for any failed phone that was ever a guardian and is none now. That includes one that is only behind or rotten, and a change with no compaction waiting.
All open questions then get a yes, for 130 days, and the seed is still counted as `compacted`. So a guardian that wrongly asks for a yes after every device has consented now passes on those seeds.
The seed that showed the need draws another story today, so nothing shows that the new lines run.

**Edit.** In `has_mute_leaver`, keep only phones with `trial.failed[&phone] >= Harm::Lost`. Call it once, before the two photos are saved, and use it only if a compaction is waiting then.
Record such a seed under a name of its own, and have a test reach that name.

### `bounded`

A twin must take what another has taken, so the three last statements can add up. In the replay, three false closings go out to the relays within a second, and one relay ends 529,853 bytes past its 61,440: one and a half of the largest.
The bound for such a seed is now 19 times the limit, and was 7, so it shows little there.
The factor also applies without liars, where it raises the bound of such a relay from 77,824 to 110,592 bytes. No such seed failed at the old bound: 1,000 of `honest`, and 150 each of ten other kinds.

**Edit.** In `Bounded::stepped`, multiply by `self.twins` only `if is_relay && self.has_liars`.
The manual's "at most a quarter more" was untrue of a cell, and now says so.

**A third reading,** of the diffs alone, also found the tests of new disks, the model and the ban as strict, and the receipts, `as_of`, `months` and `bounded` looser.

**A fourth reading,** by a model and of the diffs alone, found that 75e80742 makes the four edits above. Each narrows its check, and the test of allotments now also demands that each fork was taken.
One line widens `is_anywhere`, which is stricter: a receipt that was outlived no longer excuses an answer that lacks it. Still no test demands `compacted_past_a_leaver`.

It also read two files that have changed since 0.9.0 with no row:

| File | Verdict |
| --- | --- |
| `hostile/check/wakes.rs` | A pending save now counts as sent if any twin of its cell had it on disk when a relay answered. That is sound, since the dialled relay may only forward. One twin is enough here, so it is the audit that demands two sites. Separate relays are judged as before. |
| `hostile/storm.rs` | It has no check. Faults of a disk now hit a service's relays, where they used to be turned into faults of PostgreSQL. |
