# What a person was shown before a yes was not true

Cases: thief-renames-owner, owner-active-is-fetch-time, guardian-invitation-becomes-device. Found by the testers of access and privacy, and of
agreement and recovery (models), on 6a26ea1.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A stolen phone renamed Ann to Mal, and a request to delete her identity read like Mal's own. | A question gave only the newest name. | A holder keeps the name under which it took its seat, and a question adds it. Where two wards look alike it adds the identity. Both are in `owner`, so an app that shows only that is safe too. |
| A guardian read "owner active 0 seconds ago", 20 days after the last device was destroyed. | It stored the time of its own fetch. | The last 8 bytes of a challenge's nonce are the device's time, and only that counts. |
| Someone invited as a friend answered as a device, and `found` seated it. | The role is in an unsigned invitation. | A draft admits no device unless it has invited one, and `found` names each device that it seats. After the founding only a call that names the role seats one. |

**Tests.** The last two in `tests/node/cards.rs`, and the last in `tests/node/tokens.rs`.

**Cost.** `owner active` is right only to a day, and by the owner's clock. Relays see that time, which they saw anyway. A draft of 0.6.0 must
print its invitation for a device again. A name that changed under 0.6.0 has no mark.

**Later.** A draft that had invited a device could not tell that device's acceptance from an edited one. Invitations now [have signed terms](../dated-invitations.md).
