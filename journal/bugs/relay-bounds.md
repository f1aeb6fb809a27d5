# A relay outgrew its memory or its disk, or kept phones out

Cases: killed-relay-upgrade-fills-disk, k18-full-disk-forgets-nothing, k19-damage-cuts-all-links, k21-bad-rank-starves, forgetting-loads-whole-journal,
refill-loads-whole-tail, release-loads-whole-journal, relay-keeps-deleted-bytes, former-mailbox-outlives-deletion, idle-phones-keep-saves-out, idle-relay-says-busy, and K27. Found by the testers of
relays, of overload and links, of upgrades, of months and years and of the operator's tools (models), on 6a26ea1.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A relay that was killed in its upgrade filled its disk. | Each try copied everything again. | A whole copy is kept, and a half one gives its room back first. If the disk is full of earlier tries, they are deleted. | `tests/disk/depot_crash.rs` |
| A relay with a full disk forgot nothing, and reopened it for ever. | Forgetting and cleaning both write. | `depot/reserve.rs` keeps a file, and deletes it when the disk is full. The relay then acts as at `total_bytes_max`. | The case, which needs root |
| Rot in one mailbox cut every link. | Damage that a commit met failed the tending. | That mailbox is forgotten. | `relay/tests.rs` |
| Forgetting, a refill or a release took the whole journal in memory. | Rows stay in memory until their commit. | Forgetting deletes one range, and the other two commit each megabyte. | `relay/tests.rs`, and the case for a release |
| A deleted identity's ciphertext stayed in the files. | Only mostly dead segments were emptied. | `depot/purge.rs` empties every older segment after an end, within about a week. | `tests/disk/depot.rs` |
| A deletion missed a relay from which a new list had moved the mailbox. | Phones tell only the present mailboxes. | A relay forgets and purges a mailbox that its list gives to others after 21 idle days, which is less than a deletion takes. | `relay/tests.rs` |
| Idle phones at `connections_max` kept saves out. | The handshake refused, and only `links_max` made room. | Up to 1,024 more get through the handshake, and each takes an idle phone's place or hears `busy`. | `tests/sockets/relays.rs` |
| An idle relay said `busy` to one guardian. | Small answers filled the link, and the other questions were refused. | They wait for the phone's confirmation. | `relay/tests.rs` |
| A phone with a bad rank got nothing. | Ranks never changed. | A link that has been refused for 30 s may go ahead, one in 16 s for each place. | `relay/line/tests.rs` |
| The newcomer of a change that lost stayed on the lists of seats. | Only seats that left the roster were taken off. | So are proposed ones, when their epoch ends or their mailbox goes. | `tests/node/forgetting.rs` |

The case of the moved mailbox lets 33 days pass for the phones alone. Its corrected copy lets them pass for the relays too, and requires the same. If the
list changes while a deletion waits, the former mailbox outlasts the end by up to 21 days.

**Cost.** The reserve takes one segment and twice the index: 1 MiB on a small relay. After a deletion a relay rewrites its files once, over a week, so a
large one does that all the time. Two files are new, `reserve` and `purging`, and no format changes. The overload test catches up about 1% fewer guardians.

**Given up.** Ageing every link's rank, at each refusal, after 20 or 30 s, or steadily. Relays then disagree on whom to serve, and the overload test caught up
222 to 333 guardians of 400, where it requires 340. One link in 8 s for each place, or after 20 s, gave 339. The present rule gives 343, and no ageing 347.
