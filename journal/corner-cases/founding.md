# Founding an identity

The corner cases and tests of [protocol.md](../../docs/protocol.md), which has the main rules.

1. The owner's phone makes a founding key, whose hash is the journal's id. The identity is now a
   **draft**: it keeps saves, which stay pending.
2. The owner sends an invitation. Each invited phone answers with an acceptance, which holds a new seat key.
3. The owner signs the genesis with those seats, and erases the founding key.

**Invariant.** An acceptance gives only the role that was offered, and only for 30 days.

**Rule.** The inviting phone signs the invitation's **terms**: the role, the date and its own quota.
The acceptance repeats them. A device admits it only if it or another current device signed those terms, and neither admits nor uses it once they are 30 days old.
A phone with a lower quota refuses to be a guardian or friend. An operation that is still not proposed 60 days after the invitation is refused.

**Test.** `someone_who_was_invited_as_a_friend_cannot_answer_in_another_role`.

When Bob takes a seat as Ann's guardian or friend, his phone also signs an invitation for his next phone, and saves it in his own journal. If he loses the phone and recovers,
`kinfold wards` shows him that invitation. Its terms are for the same role, and count while the old phone has that seat
or is a [leaver](agreement.md#a-guardian-change). Their 30 days begin when the next phone accepts.

Each seat holds its phone's **card**: a display name and an address. Cards are encrypted under a key that
travels in invitations and recovery links, so members can read them and relays cannot. A phone that is
renamed sends its new card in a statement. Devices state the owner's name in the same way. A token has her name too, but anyone could have changed it there. So a phone
shows that name only while it is new to the journal, and has yet to fetch the signed one.
