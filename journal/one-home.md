# One home for each journal

**Decision:** each member's vault and each token name the journal's home, and only the operator's signed list moves it.
[The rule](../docs/protocol/sync.md#a-journals-home) is `JournalHome`, in `node/home/journal_home.rs`.

## The problem

A phone guessed which relays the members share from six lists in its vault, a statement of each device, and a table of outages ([a-wards-mailboxes.md](a-wards-mailboxes.md)). Two guesses were wrong:

- Two short outages with 30 days of sleep between them passed for one long one, after which any relay counted.
- An update that brought this release and other relays left a guardian with no note of its ward's. Five guardians then filled the new relays, and believed them.

## Options

| Question | Chosen | Other | Why |
| --- | --- | --- | --- |
| A home that is dead for long | Fails the wake for good | Lapses after 30 days, or 30 days with a try | Any such clock gives a wrong answer once it has run out. A guardian can `resign --drop`. |
| A device whose app drops the home | Goes on dialling it | Tells the holders where it is now | The holders then have nothing to learn, so that statement is gone. |
| An app with no operator that replaces all its relays | Must ship an operator's key and a list | The home moves once a mailbox has seen all devices and a quorum | Worked out, not built. It needs a second way to move, and one lost tablet blocks it. |
| An upgraded phone | Guesses, and asks the mailbox whether a device has used it | Trusts a current mailbox | Three guardians make any mailbox current. |
| Whose list moves it | The operator whom the token names, by 4 bytes | Any list that the phone follows, or one that has named the home | The first lets another app's operator move it. The second strands a new phone that skips a version. |

The first two rows cure the outages, and the fourth cures the upgrade, each by itself. The second also cures a device whose new app names only the relay that was down.

## What failed

- At first a founder's home was sure at once. One typo in a relay's key would then have failed its wakes for good. So a home is sure only once it has answered.
- Then every home that was not sure needed a device's visit. That failed guardians who had the journal straight from their owner. A home that the founder chose now counts without one.
- We meant to have a home that is not sure follow the app's list. A guardian that was updated before its first wake would have left the true one.
- We took a mailbox from before this release to have had a device. So an upgraded guardian counted its own app's relay, and could become sure of it for good. Such a mailbox now says that it does not know.
- A device's visit proved too little: its app could drop that relay later. Each member now keeps a listed mailbox that a device has used, up to the four places that it has for tokens'.

## What no rule can cure

Take a guardian whose earlier vault names no mailbox, on a relay of an earlier release. In one history that is its ward's relay, and the ward sleeps. In another its app has changed relays, and
the ward saves elsewhere. Neither the vault nor the mailbox wrote down anything that differs. Failing both would fail nearly every guardian's wakes until its last ward has upgraded.
So that wake succeeds, but says that it is level with no mailbox, and names the relay as `NotHome`. `tools/cases/upgrades/own-old-relay-vouches.sh` checks that on the real programs.

## Cost and limits

An app that stops all its relays with no signed list fails `sync` until it ships one. Saves go through meanwhile. A token grows by 3 to 7 bytes.
A phone that cannot follow the home's operator takes a move on a token's word. It goes on dialling the relays that have answered.

The model check lets a guardian's app get any lists and tokens. It fails without the signature, the operator, the device's visit, the doubt of tokens or that of old mailboxes.
