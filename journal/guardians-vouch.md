# Guardians vouch for the mailboxes that a look-up trusts

This was the rule of 0.9.0. [`as_of`](as-of.md) has replaced it.

**Decision:** keys are current only on the word of a quorum of guardians, at every mailbox of the home. A guardian takes its word back before it helps to drop a key.
[The rule](../docs/signing-in.md#as-of-when-keys-hold) is decided in one function, `doubt` in `sign_in/look_up.rs`.

## The problem

A look-up took "this mailbox knows of no gap" for "it has every commit". Five tests showed [a thief signing in](bugs/removed-key-is-current.md).

## The argument

Say that a commit drops a key, and that each mailbox of the home has a quorum's word and lacks the commit. Each of those quorums includes a guardian that has closed for it.
That guardian's word still holds, so it did not wait its words out, and has warned a mailbox. Take the last warning of any such guardian. If that mailbox still has it, the look-up doubts.
If it has lost it, it has dropped its words too, and got them later. But no guardian vouches after its own warning, and all the others had warned before.

R9 gains one wait, and nothing that allows a step. So R7 to R9 stay safe. The wait ends by itself, so R8 and R12 stay live.

## The model check

`tests/agreement/look_ups.rs` was written and run before the code. It has five guardians, a home of two relays and a third, with any mailbox lost or founded at any time. It holds in all 45,528 states.

| Without | It fails after |
| --- | --- |
| Asking every mailbox | 9 steps |
| The warning | 9 |
| Words for a new journal | 7 |
| Words for a mailbox that was filled from a current one | 10 |
| Dropping the words at each start | 13 |
| Vouching only within the home | 9 |
| Silence between the warning and the closing | 12 |
| Waiting until the words have lapsed | 12 |

It has one epoch and one home. Guardian changes and signed lists are only in `node/sign_in.rs`.

## Choices

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| What is stored first | A warning, which the mailbox confirms | The proposal or its votes. A later vote replaces an accept, a full mailbox takes none, and doubts would begin two wakes sooner. |
| Where | At one mailbox, and the look-up reads all | At all, and it reads one. No recovery would end with one relay down. |
| A home that is gone | Words lapse, and the closing goes ahead a day later | Waiting for good. A recovery through spares or from phone to phone would never end. |
| From when that wait counts | The guardian's last word | The vote. That was built first, since it needs no write. It added a week to two older waits for a dead home, whose tests failed. |
| Who checks a word | The relay, by the link's key | The look-up, by a signature. A relay that lies could show old signatures and drop the warning anyway. |
| A restart | Drops the words | Keeping them. A disk that is put back whole looks like a restart. |
| A mailbox that is behind and full | Drops its words, and confirms the warning | Silence until it has caught up. Seeds 6 and 25 of `narrow` showed recoveries that waited a week for it. |
| A relay of 0.8.0 | Needs no warning, and is never trusted | Waiting for its reply, which would cost each recovery a week. |

## The wait moved to the accept

At first the closing waited. A guardian whose words had lapsed then closed alone, which [stopped saves](bugs/one-closing-stops-saves-for-a-week.md). Now the accept of a ballot that drops a key waits, and R9 is as it was.

The argument above holds with "accepted" for "closed": a commit needs a quorum's accepts too. To Paxos, a late accept is a late message. A guardian with an accept in its vault vouches no more in that epoch,
which covers a lost row and an accept that 0.8.0 gave. The model now takes the commit to exist as soon as a quorum has accepted. It holds, and fails if a guardian vouches after its accept.

| Not chosen | Why |
| --- | --- |
| A guardian that waits goes on giving receipts | It would vouch for a thief after a commit, and with three guardians left the one that has closed is needed. |
| A new statement, "I may close" | The accept already says that, and guardians of 0.8.0 heed it. |
| The device holds `replace-key` back | The home can go down after it has proposed. |

## No rule ends the wait

Take two histories of ten minutes. In one, the guardians sleep. In the other, they are cut off from the home, and commit a recovery from phone to phone. The home holds the same in both, so a look-up answers the same.
Either it doubts all keys while guardians sleep, which is nearly always, or it calls the thief's key current, or the second history must wait. A dial that fails does not show that the relay is down for servers too.
The wait is `known_issue_a_recovery_ends_at_once_while_the_whole_home_is_down`.

## Cost

- Look-ups are doubtful far more often: while either relay is down, and after each restart or failover until a quorum of guardians has synced. New users wait for that too.
- A closing that drops a key takes one more round trip and two more syncs of the phone's disk, but no more wakes. With the whole home out of reach it waits for up to 7 days, and the thief's saves are acknowledged meanwhile.
- Each guardian writes its store and its vault once a day for its words, and each mailbox stores about 25 bytes for each guardian. Each link has two more bytes.
- A stolen guardian's phone can warn falsely until it is revoked. Keys are then doubted until the next commit.

No times were measured.
