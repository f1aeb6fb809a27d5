# A throwaway key with both ids reads the commits

Known bug K54, found by reading the manual against itself. Nothing in the code changed.

**What it gets.** The commits and the public statements, as any phone that asks to recover does. They show the roster as keys. Cards are encrypted, unless a release before that wrote them, and it gets no facts.

**Who has both ids.** The members, the journal's relays, whoever was given an invitation or a recovery link, and the server to which the app sends the journal's id.
The journal's id is the hash of a random key. A token or key set has the identity but not that id, and a mailbox tells neither to someone who has only the other. So a stranger cannot work them out.

**Why it stays.** A look-up must verify the chain from the genesis, whose hash is the identity and covers the guardians' seats. So whoever can look keys up can read the roster's keys.
`keys` is promised to work with the two ids alone. Asking for a device's token as well would break such servers, and a stranger could still ask to recover.

`guarantees.md` now says who counts as a stranger.

**Tests.** `a_look_up_says_when_no_mailbox_answers_and_a_changed_token_fails` has a stranger with the journal's id alone. `a_token_has_the_claims_and_the_identity_and_signing_stores_nothing` lists all that a token and a key set hold.
`both_ids_open_the_commits_but_no_fact_or_name_and_the_journals_id_alone_opens_nothing` searches every byte that the relay sends.
