# Who may found a mailbox

## The problem

On 0.5.0, three strangers stored 300 MB on a relay in 4.5 s, and about 320 could fill one, which stops everyone's saves. An identity costs
nothing to make, so only the operator can say which are wanted. Three things make that hard:

- A mailbox is a cache. Whoever wakes first founds it again after a wipe or a change of relays, and that may be a guardian whose ward has lost every phone.
- Identities of 0.5.0 have no pass, and their apps never asked for one.
- Nothing in a genesis shows its age. A stranger can make one with 0.5.0's code today.

## What a pass names

Only the chosen options were built.

| Option | Verdict |
| --- | --- |
| One secret in the app | Anyone can take it out of the app. |
| The phone's key | One pass would found any number of journals, and each guardian would need its own. |
| A field of the genesis | The genesis is signed and hashed, so 0.5.0's identities could never get one, and the operator's key could never change. |
| **The journal's id** | It exists from `create` on. One pass is worth one journal's quota, so it need not be secret. |

A pass has no expiry, because a guardian must be able to use it years later. The operator takes one back by a ban.

## How it reaches the guardians

| Option | Verdict |
| --- | --- |
| A statement in the journal | Phones cannot check it, since they need not know the operator. A thief with a device could replace it with rubbish, and so block the recovery on a wiped relay. |
| In the vault | 130 bytes more for each journal, in a blob that is rewritten on most wakes. A phone that has lost its data folder has nothing to refill a relay with anyway. |
| **Each mailbox gives one to each member, once** | A phone keeps one from each of its last four mailboxes, and shows them all. A bad relay can fill only its own place. |

It costs a byte in each question, a row read on the phone, and nothing else in a wake with a mailbox that exists. Founding takes no more round trips than
before: `Unadmitted` stands where `Denied` did. A guardian who has only ever met other phones has no pass, and cannot found a mailbox.

## Identities of 0.5.0

The only proof of age is that a relay held the journal when passes began.

| Option | Verdict |
| --- | --- |
| Take any genesis in 0.5.0's form | A stranger makes one. |
| The operator collects the ids from all relays, and copies the list to each | It is enough, but forgetting it strands users. |
| A relay signs passes for what it holds, and relays take each other's | It needs no step. But it fails if a mailbox is wiped or forgotten before any of its phones has woken. |
| **That, and each relay lists its own journals once, beside its key** | The list covers the time until a phone wakes, and the pass covers other relays. |

An open relay signs nothing, or a stranger could fetch a pass there. A listed relay whose key is stolen can issue passes until it is taken off the lists.
Strangers who had a mailbox before the upgrade keep it, until they are banned. The list takes 32 bytes of memory for each journal.

What is left: a journal whose phones all sleep while both of its relays are replaced needs their lists copied, or a pass from the operator. So does one
on a new relay that was told of no old one. The phone then reports `NoPass`.

## The default

0.5.0's manual sets `operator` on loopback relays to try signed lists, so that key alone cannot mean "need passes" there. A relay that expects
PROXY headers is reached from elsewhere wherever it listens, and counts as public.

`kinfold/tests/sockets/passes.rs` covers a refusal, forged passes, a wipe, a new relay, a recovery, an older journal and a ban.
