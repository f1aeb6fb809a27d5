# Pushes

[The manual](../../docs/pushes.md#the-rules) has each rule's main case.

## The budget

A phone that has had no push for two hours gets both within about a minute, unless the first wakes it. A guardian that is needed all day gets one every
30 minutes, at a minute that follows from its key. That keeps a turn for later saves, and spreads the wakes after an outage.

**Tests.** `relay/push/model.rs`, `relay/push/tests.rs`, and `kinfold fleet hostile --kind pushes`.

## Visible pushes

If the provider's answer leaves open whether it took a question, the relay tries again, after a wait that doubles up to an hour. Each try replaces the last on the phone, and all count as one.
A mailbox stores a mark with all news that wakes a phone, until the phones' records have it. If the relay crashes in between, a member's next wake or the sweep finds the mark, and the pushes are planned then.

A question had better come twice than late, so the second of a journal's two separate mailboxes shows it at once too if:

- it ranks third or later in its own list, which then names relays that phones do not use, such as stopped ones;
- the phone that brings the question finds the first down, behind or wiped; or
- the phone has not said, since that list last changed, that its journals' other mailboxes have its token.

**Tests.** `a_flood_of_questions_is_bounded_and_hides_no_other_journals`, and `relay/push/tests/visible.rs`.

## Tokens

A phone that has moved in has the relays drop the old handset's token. One whose data folder was put back forgets its token, and the relays keep what they last heard.

**Tests.** `a_late_word_that_a_token_is_dead_drops_no_newer_one`, and `tests/cli/pushes.rs`.
