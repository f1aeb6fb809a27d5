# Open bugs that have had no attempt yet

Each has a case in `known-issues/cases/`. The causes are by reading. All were found by testers (models): on 6a26ea1, or on the fix
that the row names.

| Case | Cause | A cure to try |
| --- | --- | --- |
| killed-wakes-keep-no-commits, short-wakes-never-reach-old-epochs, slow-path-fetches-nothing | A fetch keeps no progress across wakes or stalled links. | Commit what has come, and keep the place among old epochs. |
| note-waits-for-others-photos | A journal's small saves wait in line with its backlog. | Ask for every main lane first. |
| many-friends-cut-own-link | A phone's own upload makes its link look stalled. | Count bytes that are confirmed as progress. |
| metered-does-not-stop-transfer | A transfer that has begun is not asked again. | End it in `set_metered`. |
| metered-wiped-guardian-holds-recovery | A guardian that is behind needs chunks that a metered link holds back. | Fetch what its receipts name, as for a closing. |
| metered-guardian-jams-refill | A relay waits for a member to fetch chunks that it has said it does not want. | Leave such a member out, as `has_forgotten_beyond` does. |

K23 has a test and only an argument: a device keeps at most 32 logs so that a thief cannot use them up, and `replace-key` is the way out. The case
uploaded-orphans-keep-their-room shows what is left after the fix in [orphans-fill-the-quota.md](orphans-fill-the-quota.md).

These have no case yet:

- A thief's guardian change that was committed under 0.6.0 has no handovers, so its false wrap is mended only by a device with the true keys.
- A stolen device with altered software can keep a device that is being added from becoming ready, and an honest proposal near the end of the chain's room from ending, until it is removed or the proposal cancelled.
- If a lost fact that no quorum held comes back, the saves that a repair made again are concurrent with their originals, and can undo a delete.
- `export`, `import`, `space` and `compact` hold or read all keys at once.
