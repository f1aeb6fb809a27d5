# When recovered data opens

**Decision:** a recovered device shows nothing until its base is acknowledged (R11). That costs one
more round of guardians' wakes, and the reason is safety.

## The two moments

After the commit, the new device fetches all that a quorum of closings names, and gathers its keys.
The data is then *whole*. It signs a base over those heads, and a quorum of receipts acknowledges it.

Commit `e547dcf` opens the data, and reports the recovery as done, as soon as it is whole. Both ran
the same scripts in `fleet sim`, with the new device always online:

```sh
tools/trial_scripts.py recovery                                            # 50 MB, everyone online
tools/trial_scripts.py recovery --wakes 4 --identities 60 --megabytes 0.01
```

| Time to recover, median | Open when whole | **Wait for the base** | 4 guardian-driven rounds |
| --- | --- | --- | --- |
| Everyone online, 50 MB on 20 Mbit/s (20.0 s of transfer) | 20.55 s | 20.67 s | |
| 1 wake a day | 30.5 h | 41.5 h | 41.5 h |
| 4 wakes | 8.1 h | 13.5 h | 13.5 h |
| 20 wakes | 1.44 h | 1.91 h | 1.91 h |

## Why the slower one

Opening early takes 25 to 40% less time when guardians sleep, which is hours for someone who has lost
everything. But a closing names all that its guardian holds, acknowledged or not, and only the base
settles the rest. Until the base has receipts, an early device has two choices:

- Show those facts. If it is lost too, a second recovery may get another quorum's closings, and lack
  data that this one showed as restored.
- Show only what is settled. But it may not hold the receipts that acknowledged a fact, so it can
  leave out data that the old device was told was safe. That is a partial recovery.

Either breaks a promise, and the wait does not. This is an argument: the trials above have no second
loss, so both versions pass the checker on them.

When guardians are awake, as they are when someone phones them, the wait is 0.12 s. And it is exactly
the fourth round, with nothing added by the software. Over 200 identities for each count of wakes,
both the median and the p99 were within a second of 4 rounds computed from the same windows. With the
full 50 MB (12 identities, 4 wakes) the median was 38,661.3 s against 38,660.9 s, because the mailbox
feeds the new device while the guardians sleep.
