# One failed dial sent a phone to a token's address, and kept it there

Case: token-address-bypasses-own. Found by two load checkers: `tools.promise_check` (`--narrow`, seed 8851, and `--rot`, seed 9301) said "acknowledged with
two guardians in reach", and the record checker (seeds 884004 and 884006) said "caught up while it was cut off". All on 0de4695. It came with the fix in
[one-address-for-a-key.md](one-address-for-a-key.md).

**Cause.** Both checkers give each phone a proxy of its own for each relay, and cut those. An invitation names the inviter's proxies. After any one failed dial a
phone went on to the token's address for that relay, and stayed there for as long as it was online. So a phone that was "cut off" used another phone's proxy. No save was
acknowledged too early. But anyone can write a token, so a restart of a relay was enough to hand a phone's path to a stranger, who could also keep it by saying `busy`.

**Proof.** A log of each `connect` in a failing run of seed 8851 shows guardians dialling ports that are not in their settings, from the moment that a relay is killed, just before the
flagged span. In the record of seed 9301, the `sync` of a guardian names such a port at 62.5 s, amid its cut from 61.4 to 64.4 s. The case shows it with no load:
a phone whose own proxies hang up catches up, and does not once the inviter's hang up too.

**Fix.** `node/sync/addresses.rs`. A token's address comes last, and only if the relay seems to have left the phone's own:

| The phone's own address | A token's address is dialled |
| --- | --- |
| Refuses, is silent for 5 s, or has another server | At once |
| Takes the call and hangs up, as a load balancer does while its relay restarts | After 10 s of that, or at once if it gave the last link |

A wake that has no other mailbox waits out those 10 s. When a link ends or a dial is answered `busy`, the phone starts again with its own address.

**Tests.** `a_tokens_address_waits_while_the_phones_own_hangs_up_but_not_for_good`, `a_tokens_address_that_says_busy_or_drops_its_link_does_not_keep_the_phone` and
`an_address_that_hangs_up_is_told_from_one_where_nothing_listens`. Both checkers are unchanged. They pass on those four seeds, and the record checker on six more,
in which no phone dialled a foreign port.

**Cost.** If a relay has moved and its old address hangs up for good, a phone with no newer list needs one wake of over 10 s to find it. A `sync` of a phone that has a
token's address, while all its relays hang up, fails after 10 s and not at once. No format changes.

**What remains.** A relay that hangs up for over 10 s, and comes back between two dials, is reached through the token's address until that link ends. The handshake proves its key.
The checkers would flag a cut of that phone in that time. In two runs of `tools.promise_check`, 12 dials went that far.

**Given up.** Forgetting a token's address once the phone's own has worked: a relay's old address often forwards for a while after a move (overlap-forgets-new-address).
One wait for every kind of failure: a phone with only short wakes would never find a relay that has plainly gone. Dialling first whichever address worked last: a token could then keep a phone for good.
