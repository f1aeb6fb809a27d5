# `sync` said "caught up" against a mailbox that had lost facts

Cases: wiped-relay-says-caught-up (K11), K13 (narrow seed 76002891 of 0.6.0) and the rest of K12. Found by the tester of links (a model), the simulator and reading.

| How it showed | Cause | Fix |
| --- | --- | --- |
| One relay was wiped and the other down. A tablet filled the mailbox with its own old state, and `sync` succeeded without an acknowledged save. | A mailbox did not know that it had lost anything. | A phone that gives a mailbox acknowledged facts, or the genesis of a journal that is not new, says `Outdated`. The mailbox stores that, and tells all who ask. It is no evidence until a quorum of guardians or all devices have had nothing more to give, or one phone has made it level with a sound mailbox. |
| A wake that reached one mailbox said nothing of the other. | Excused peers were dropped from the outcome. | The report lists them as `excused`, and `sync` prints them. |
| A relay named a fact and lost it to rot, and the same wake caught up. | A peer's later answer replaced what it had named. | A named head is missed until it is held, or a base retires its log. |
| Past 16 logs, a mailbox did not name all that it had let go, nor a device keep all that waited. | Both lists were cut at 16. | Both take as many heads as a message does. |

**Tests.** `tests/node/wakes/refills.rs`, whose last test is the story of K13. `tests/node/wakes/many_logs.rs` has the longer lists.

**Checks that changed.** Two tests now expect `Refilling` too, and are as strict. In `a_fact_that_was_named_is_missed_however_many_logs_came_before_it` the second mailbox has missed nine
acknowledged saves. In `a_journal_from_before_passes_keeps_its_mailboxes_and_a_later_one_gets_none` one guardian alone fills a new relay, and the test now also checks that the relay holds the journal.
Two tests of the program wipe both relays, and took every `sync` to succeed. `restores` now repeats each until it does. `put_back` also allows "out of date", which is true there: those guardians lack a commit.
The simulator's `wakes` checker no longer excuses what a relay showed before it lost its mailbox. Its header says why each other excuse stays.

**Cost.** If all mailboxes in reach were wiped, moved or forgotten, `sync` exits with 5 until enough members have woken, though saves flow as before. An owner with one device ends that in its own wake.
Three messages within wire version 4, one row in such a mailbox, and one more row read for each question.

**Given up.** Remembering the refill on the phone: a second stale phone would then take the mailbox for sound. Counting only guardians: an owner with one device and one relay
could not sync after a wipe or a lifted ban. Counting a missing commit as out of date: a guardian whose wake ends early holds one in plain use.

**Later changes** to who may end a refill are in [refill-ends-too-early.md](refill-ends-too-early.md) and [mailbox-is-not-current.md](mailbox-is-not-current.md).
A refill ended by itself after 30 days. It [no longer does](../a-wards-mailboxes.md).
