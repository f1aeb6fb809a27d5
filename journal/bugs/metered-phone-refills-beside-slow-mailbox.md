# Metered phone refills beside slow mailbox

**Promise.** P118; protocol/sync: a metered phone gives acknowledged chunks for a small save only "if no other mailbox in reach has the acknowledged facts".

**Trigger.** A 20 MB film was saved, deleted and acknowledged. One of two relays is wiped. The owner saves a note and goes online metered. The sound relay answers a second later than the wiped one.

**Expected** only the note crosses. **Came** the whole film is uploaded to the wiped relay.

**Cause.** node/net/chunks.rs, `as_sender`: `has_other_way` looks only at channels that exist, so a mailbox that is still being dialled counts as out of reach.

**Repeats.** Each run on an earlier build of 0.9.0. The build before it passes, so it is new with an earlier fix for 0.9.0. CONTROL=1 passes.

**Cure to try.** Count each mailbox of the home as another way until its dial has failed.
A delay of 0.1 s is enough (LATE=0.1).

Found by the tester of the fixes of relays (a model).

**Fix.** A mailbox counts as another way until its dial has failed. When a dial or a link fails, the phone compares again with the mailboxes that lack acknowledged facts.

**Test.** `a_metered_phone_refills_a_mailbox_only_once_its_dial_of_the_other_has_failed`, and the case in tools/cases/relays/.

**Cost.** Beside a wiped mailbox and a silent one, a metered note waits for one dial to time out.
