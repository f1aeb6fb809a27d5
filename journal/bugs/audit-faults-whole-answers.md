# The audit of cells finds fault with two answers that lack nothing
- **Promise:** rule 4 of cells, "An answer has all that was confirmed or shown before its question".
- **Trigger:** `fleet hostile --cells`, with `--kind people --seeds 31000234` or `--kind liars --seeds 31000253`. Each fails just after all three disks are wiped.
- **Came:** "its answer lacks what was confirmed or shown before the question".
- **Method:** each seed was run with a print of every item that the audit notes, and of every state that it reads from a disk.

In both seeds the audit is wrong, each time for another reason. Neither cause involves a partition move, a disk that was put back, or unloading.

## 31000234: old facts in a run that is cut anew

An item of the audit (testing/cluster/cells/copies.rs) is the bytes of a run, so facts that are cut another way are a new item.

1. All three disks hold facts 1 to 4, with the digest `d3b462d3`. The audit keeps that state, compared with 39 items.
2. The disks are wiped. A guardian uploads facts 1 to 3 as one run, which is the 40th item.
3. No disk has it now, so `Copies::note` sets `was_new`, which claims that no earlier state has it. After a loss that is false.
4. The mailbox fills, and relay 0 answers with `d3b462d3` again. That is a state between two syncs, so the audit still has only its record from step 1, and concludes that it lacks the run.

The digest is the one that the asking device sent, and that device holds all four facts.

**Cure.** Look for a new item also in what the disks held before each loss, and set `was_new` only if it is in none of that.

## 31000253: a liar's older receipt counts as held while its facts are missing

The audit offers an item to a copy of a mailbox. If that neither stores, parks nor refuses it, the mailbox counts as holding it or what replaced it, and is not asked again until it loses something.
That is wrong for receipts. An older one replaces a later one if it counts for more (R3), and that shows only once its facts are there.

1. A lying guardian sends a receipt that names two facts. No disk stores it, and no relay sends it to a phone. The liar later signs one with a higher version that names nothing.
2. The disks are wiped. Sites 0 and 2 sync the later receipt before any fact. Without facts the older one counts for no more, so the intake says `Known`, and the audit notes that both sites have synced it.
3. A phone is shown a digest, and the audit notes that it was shown the older receipt.
4. Site 1 syncs the later receipt together with the facts. There the older one would be stored, so the audit notes that it is lacked.
5. All three now have the same digest, which by the audit's records has the receipt in two sites and lacks it in the third. The last record wins, and the answer is said to lack it.

**Cure.** A mailbox that passes over a receipt whose facts it lacks, for a later one, does not hold that receipt. It counts as lacked, so that it is offered again after each sync.

## The other seeds

Both cures [are made](../changed-checks/audit-after-a-loss.md). The first also explains these, each of which has an item that the audit first sees after a disk was emptied.

| Seed | The item | Why it is new |
| --- | --- | --- |
| `moves` 31000040, `edits` 31000114 | A run, shown just after one of its two sites was emptied | The relay cut it another way than the device had. |
| `deletes` 31000465 | A commit, uploaded after all three were emptied | The relays had held that commit in another form. |
| `narrow` 31000410 | An `Unready`, likewise | It had first come in a `Disown`, which the audit does not note. |
| `edits` 41001160 | A vote that came late, and was confirmed while one site was empty | That site and the relay had both synced the commit that makes it void. |
