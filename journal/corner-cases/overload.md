# Overload

[limits.md](../../docs/limits.md#overload) explains the window, the gate, the line and its places. This page has their thresholds.

## The window

From a quarter full, a link gets one frame or what its peer takes in 3 s. From half, a peer slower than 22 KB/s stays away for 3 s.
From three quarters, a new link must first confirm 24 KiB at that pace. A slow sender that dials again within a minute still counts as slow.

A link that owes an answer is closed after 30 s without progress, or on a relay after 5 s if the phone has a new one. If several links crawl, one works alone for up to 30 s, so that a short wake gets whole frames.

## The line

A link that has been refused for 30 s may go ahead of other guardians, one in 16 s for each place.

| When | The phone returns after |
| --- | --- |
| It has waited 2 s, or over 32 wait for each place | 3 to 6 s, on the same link, or the usual wait if only the gate was full |
| And 64 for each place have been refused | 30 to 90 s. Its link is closed, unless it brought a save. |
| Over 12 a second for each place are closed | The same, and the last ranks are refused before their handshake. |

In a service a first refusal is for 1 to 2 s, since a phone needs only one relay. The second try goes ahead of other guardians, as does a wake whose mailboxes have been read.

A link that is evicted for want of room while it is refused also leaves for 30 to 90 s, unless its phone has brought a save or waits for one.

## The door

A question that follows an upload is refused only once the door is full. The door is judged once for each frame, so that no phone gets half a wake.
The rounds of a partition that is between two cells take no room there.
