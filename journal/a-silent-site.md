# What a silent site costs a phone

**Decision:** a cell confirms within 250 ms, a guardian probes each second for 15 s after news, and any other phone after 1, 2, 4 and 8 s.
`put --wait` then takes at most 1.5 s just after a relay has frozen. Guardians that have had no news for 15 s still take up to 15.5 s to notice.

## Where the seconds went

`known-issues/faults/time_frozen_site.py` puts the owner and some of her five guardians on one relay of three, and freezes it. The times are of three runs on one busy machine.
Before is a release build, and after a development build. Three of five guardians are on a given site for 21% of all people.

| On the frozen relay, and how long after the last save it freezes | Before, s | After, s |
| --- | --- | --- |
| The owner alone, at once | 1.05 to 1.09, but 3.1 to 3.3 in 5 of 47 further runs | 1.06 to 1.10 |
| With three guardians, at once | 1.03 to 3.08 | 1.08 to 1.10 |
| After 0.5, 1, 2 and 4 s | 2.45 to 3.52 | 1.10 to 1.46 |
| After 8 s | 5.35 to 5.43 | 1.30 to 1.49 |
| The owner alone, after a photo | 10.2 | 1.10 to 1.12 |
| From a save with no guardian online until its phone has left, if the relay freezes 0.8 s after it | 16.0 | 1.61 to 1.75 |

Each row has a cause of its own, so the changes were not timed one at a time.

1. **The 17 s of [the runs on many machines](cells-at-scale.md#the-tail).** The relay kept the confirmation for 2 s. The phone probed after 0.5 s and heard a ping, and since only what it *received* counted as news, its next probe was 15 s away.
   Now a frame that leaves is news too. And a cell confirms by the next beat of 250 ms: keeping it longer saved no packet there, but cost a probe and a ping.
2. **Guardians that listen** probed after 3, 6 and 12 s, counted from that kept confirmation.
3. **A photo** was thought to be on its way at 8 KiB/s for a minute, though the relay had confirmed it. The node now says when all is confirmed.
4. **The 3.1 s in one run of ten** was [a bug in the core](bugs/new-link-gets-no-news.md). We first guessed that a round waited for the frozen twin, since 2 s is also how long a question waits. The relays' counts showed no failed or doubted round.

## How often to probe

A probe and its answer are three packets, of about 200 bytes in all.

| Option | Probes in a wake of 300 s with one burst of news | Verdict |
| --- | --- | --- |
| After 3, 6 and 12 s, and then every 15 s | 22 | As it was |
| Each second, always | 300 | Rejected. A relay with 69,000 links would get as many probes a second, to save some seconds a year. |
| After 1, 2, 4, 8 and 16 s | 23 | Chosen for phones that guard nobody, and on metered links. For guardians it leaves up to 8.5 s. |
| Each second for 15 s | 34 | Chosen for guardians, since others wait for them and saves come in bursts. The old probes kept a radio on for that long too. |
| A second link, to another site | | Not tried. It doubles the relays' memory and news. |

These counts are worked out, and not measured. A phone whose path is slow doubles all its waits with each needless dial.

## Slow paths

A proxy slowed the path to all three relays, and the owner saved once every 20 s for a minute. No relay failed, so each call is needless. The first four rows are one run each, and the others three.

| Path | Calls before | After | KB before | After |
| --- | --- | --- | --- | --- |
| Five guardians, round trips of 60 ms | 0 | 0 | 19.5 | 27.3 |
| Of 400 ms | 0 | 0 | 19.5 | 25.0 |
| Of 1.2 s | 20 | 10 | 29.3 | 22.0 |
| Sharing 8 KB/s, with saves of 20 KB | 2 | 2 | 321 | 324 |
| The owner at 4 KB/s, with saves of 50 KB | 0 | 0 | 154 | 154 |
| At 6 KB/s, with 100 KB | 0 | 0 | 306 | 306 |
| At 1.5 KB/s, with 20 KB | 4 or 5 | 3 to 5 | 75 to 78 | 70 to 79 |

**The first try made the uploads at 4 and 6 KB/s worse:** a redial in every run, and 41 to 55 KB sent again. A relay confirms a slow frame every 3 s, and the probe after 1 s waited behind the upload.
So once frames have been unconfirmed for 3 s, each frame from the relay now puts a doubt off for as long. The first four rows are of that first try.

The last row is not cured. Probably the relay can only ping while a record of TLS takes 11 s to arrive, and a ping does not tell the phone that its upload goes on.

## Not flooding the others

| Was | Is |
| --- | --- |
| A dial began a call every 250 ms while none was answered: 15 in 5 s with 15 addresses. | After two, the wait doubles up to 1 s: 7 in 5 s. With a third of 15 addresses dead, 2% of dials meet three in a row, and lose 250 ms more. |
| A dial beside a silent link went on to its handshake, even if the link had been answered meanwhile. | It ends within 50 ms. |
| An address came last for ten minutes, so a site that had returned got none of the next one's phones. | 30 s. A phone that dials later pays 250 ms, or 1 s if the site is frozen. |
| Each doubt doubled a phone's patience for good, so the fourth lost site cost it 10 s. | A probe that is answered promptly halves it, once a minute. |

These four have not been run on many machines.
