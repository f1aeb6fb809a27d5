# What `health` may claim

**Decision:** it has three answers and gives the age of its evidence. A device challenges at once and then
every 20 hours, and only proofs of the last 3 days make it say "recoverable".

## The problem

`recoverable` was a boolean over a weekly challenge. A new device waited a week before its first one, so a sound
identity was "not recoverable" for 7 days. A guardian counted until it had left a challenge unanswered for 7 days,
which with a weekly challenge is up to 14 days after it had gone. "No" stood both for "it has failed" and for "I have
not asked".

## Options

| Option | Why not |
| --- | --- |
| Keep the weekly challenge, and add the age | With daily wakes the proof is 1 to 8 days old. Either week-old evidence says yes, or the answer is "unknown" on most days. |
| Count receipts as evidence | They cost nothing more, but say nothing of the share or of old bytes, and an identity that saves nothing gets none. |
| Call a silent quorum "not recoverable" | Three friends on holiday have lost nothing. Silence stays "unknown", and each is shown as silent. |
| An enum in place of the boolean | It breaks every `if health.recoverable`. An optional boolean keeps scripts and Python working, and unknown reads as not true. |
| **A daily challenge, and a limit of 3 days** | Seven times the challenges. |

The period is 20 hours because a phone that wakes every 23 to 25 hours would otherwise skip every other day. A wake
hears the answers to the last wake's challenge, so the evidence is 1 to 2 days old, and 3 leaves a day to spare.

## What it costs

One device, five guardians, two relays on loopback and wire 2, by the `traffic` that `sync` reports: an idle wake
took 1,846 bytes. One challenge added 5.6 KB to the device's two wakes, and on average 6.4 KB to each guardian's two.
That includes the summaries, which a day with any save swaps anyway. The devices of one owner each challenge alone.
Sharing a challenge would divide this by their number, but a device can date only a nonce that it made itself.

In CPU, `fleet sim` of `scenarios/day.toml` took 230 s where 0.5.0 took 117 s, and the challenges were most of the difference. A device checked each of its five
proofs by itself, and unpacked the group's key and hashed the nonce again for each. It now checks one randomly weighted sum, and each proof only if that fails. With 200 identities,
as medians of three runs side by side on a busy machine:

| | CPU seconds |
| --- | --- |
| 0.5.0 | 19.8 |
| A pairing check for each proof | 40.8 |
| **One for all five,** with the same history byte for byte | **35.0** |
| That, with a weekly challenge after the first | 29.4 |

A tenth of the last row is the first challenge, which 0.5.0 did not make within these three days. In the rest no new cost is over 2%. The simulator's days take no time, so it overstates
all this: a real device pays a few milliseconds a day.

## What went wrong

The hostile simulator's checker of this claim found both.

- **The first version aged proofs by the wall clock.** Setting it back gave "recoverable, 0 s old" days later, on 18 of
  1,000 seeds. Steady time alone is no cure, since it is a lower bound and this needs an upper one. The age is now the greater
  of the two. A clock that is set back while the phone is off can still hide that time.
- **A data folder that was put back made old proofs new.** The store held an older challenge with its answers, and the vault
  the time of the newest. The nonce is now a keyed function of that time, so no other challenge fits it.
