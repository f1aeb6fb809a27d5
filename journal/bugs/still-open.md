# Open bugs that have had no attempt yet

Each has a case in `known-issues/cases/`. The causes are by reading. All were found by testers (models): on 6a26ea1, or on the fix
that the row names.

| Case | Cause | A cure to try |
| --- | --- | --- |
| wiped-relay-says-caught-up (K11) | An empty mailbox that this phone has just filled is level with it. | Remember that it had to be refilled, until the other mailbox answers. Name each mailbox that was not reached. |
| killed-wakes-keep-no-commits, short-wakes-never-reach-old-epochs, slow-path-fetches-nothing | A fetch keeps no progress across wakes or stalled links. | Commit what has come, and keep the place among old epochs. |
| note-waits-for-others-photos | A journal's small saves wait in line with its backlog. | Ask for every main lane first. |
| k20-slow-relay-holds-sync | A link that drips keeps a journal's turn. | Take the turn from the slower link. |
| many-friends-cut-own-link | A phone's own upload makes its link look stalled. | Count bytes that are confirmed as progress. |
| metered-does-not-stop-transfer | A transfer that has begun is not asked again. | End it in `set_metered`. |
| lifted-ban-not-noticed | Neither side has a reason to speak again. | Have the relay tell its listeners of a lift, or of new room. |
| silent-relay-fails-short-wakes (L13) | A wake waits 5 s for a relay that drops packets, and votes now wait for it too. | Let a level mailbox excuse a dial that is still open. |
| metered-wiped-guardian-holds-recovery | A guardian that is behind needs chunks that a metered link holds back. | Fetch what its receipts name, as for a closing. |
| pass-on-no-phone (K24) | Members get the pass only from a mailbox. | Let members hand it to each other. |
| upgraded-journal-gets-no-pass | Spares are tried only if no mailbox can be dialled. | Try them after `Unadmitted` too. |
| metered-guardian-jams-refill | A relay waits for a member to fetch chunks that it has said it does not want. | Leave such a member out, as `has_forgotten_beyond` does. |
| hung-relay-disk-fails-every-sync | New with syncing before answers: the relay holds a link's frames for as long as its disk hangs. The old bug lost confirmed uploads, so the fix stays. | Answer `busy` while `/health` fails. |
| relay-told-of-old-ones-forgets-early | New with forgetting moved mailboxes: `relays` is taken for the list by which phones pick. A mailbox is only a cache. | Use only a signed list for that. |

K23 has a test and only an argument: a device keeps at most 32 logs so that a thief cannot use them up, and `replace-key` is the way out. The case
uploaded-orphans-keep-their-room shows what is left after the fix in [orphans-fill-the-quota.md](orphans-fill-the-quota.md).

These have no case yet:

- A thief's guardian change that was committed under 0.6.0 has no handovers, so its false wrap is mended only by a device with the true keys.
- A stolen device with altered software can keep a device that is being added from becoming ready, and an honest proposal near the end of the chain's room from ending, until it is removed or the proposal cancelled.
- If a lost fact that no quorum held comes back, the saves that a repair made again are concurrent with their originals, and can undo a delete.
- A mailbox that moves to another relay while a deletion waits outlasts the end by up to 21 days.
- `export`, `import`, `space` and `compact` hold or read all keys at once.
- K13: a peer names a fact and loses it to rot in the same wake, and the phone says "caught up".
- K12, the rest: a mailbox names at most 16 forgotten heads, and a device keeps at most 16 logs of waiting values.
