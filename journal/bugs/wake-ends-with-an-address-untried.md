# A short wake ended before it had tried a relay's other address

Cases: hang-up-never-tries-token and stale-address-drops-revocation. Found by the tester of dials, revocations and pipelines (a model). The first came with the fix in
[token-takes-over-a-relays-address.md](token-takes-over-a-relays-address.md). 0.6.0 has the second too.

**How it showed.** A guardian's app listed its ward's relay at an old address that hangs up, and one more relay, which the ward does not use. Each `sync` said "caught up" at
once, and the guardian never got the journal. And a tablet whose app listed a ward's relays at old addresses never delivered the revocation of a removed phone.

**Cause.** In both, the next address waited for a timer, and nothing kept the wake open for it. In the first, the unused relay was level and excused the other. In the second,
the relay had failed before the errand brought its address. The next wake began again with the first address.

**Fix.** `node/sync/addresses.rs`. A wake notes at which addresses a relay has failed. It does not give up on a relay that it needs until each has, or the relay has given a link or said `busy`.

- An errand needs each of its peers, at the errand's address.
- A journal needs a relay that a token named, unless a phone or another relay that the token named is level. Until then the wake has the shortfall `unreachable`.

The order of the addresses is unchanged, and so is the wait of 10 s while the phone's own hangs up.

**Tests.** `a_relay_that_the_ward_does_not_use_excuses_no_untried_address` and `a_wake_lasts_until_a_revocation_has_tried_the_addresses_of_its_note`.

**Cost.** In those states a wake lasts 10 s if the phone's own address hangs up, and 5 s if it is silent. A guardian's shorter wake fails. A record leaves out a token's relays that the phone lists at
the same address, so such a relay excuses nothing, even if the ward does use it. An errand keeps no note of where it found a relay, so each wake that runs it waits again. No format changes.

**Given up.** Keeping across wakes since when an address has hung up: two short cuts, hours apart, would then send the phone to a token's address. Dialling at once when an errand brings
an address: a ward's note comes from a token too, and a silent or hanging first address would still end the wake.

**Later.** Wakes that always ended within 10 s never took a revocation past an own address that hangs up. [Errands](../errands.md) now have connections of their own.
