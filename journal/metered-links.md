# What crosses a metered link

**Decision:** a large value waits for an unmetered link only while nothing else waits for it.

## The problem

In 0.5.0 a metered phone neither sent nor fetched any fact of the bulk lane. Three things need such facts:

1. A guardian closes an epoch only when it holds what a quorum of the last epoch's closings name (R10). With two of
   the three guardians that were left on metered links, and one photo that they lacked, a removal never committed.
   The third guardian had closed, and gave its receipts in the next epoch, so no small save was acknowledged either.
2. A base has those heads as ancestors (R11), and every later save descends from the base.
3. A small write or a delete names the large value that it replaces (R1). So deleting one photo stopped all later
   small saves of that device at each metered phone that lacked the photo. This one was found by reading.

## Options

| Option | For | Against |
| --- | --- | --- |
| Take over each lane by itself: a closing carries on the bulk heads that its guardian lacks | No large value ever crosses | A new kind of closing, and changes to R4, R9, R10 and R11. It does not cure the third case. |
| Hold facts without their bodies, and fetch those later | Cures all three, for 32 bytes a chunk | Receipts, closings and the store all take "held" to mean "with its body". Each would need a second state. |
| Always fetch what closings name | A few lines | Every rotation makes every metered guardian fetch its whole backlog. |
| Wait a day for the other guardians, then fetch | Spares most bytes | A stolen device stays for that day. |
| **Fetch when something waits** | No rule changes | Some large values cross a metered link. |

Only the last was built. A pull now asks for one of four sets of chunks:

| Who pulls | Chunks |
| --- | --- |
| An unmetered phone, or a relay | All |
| A metered device or guardian | The ancestors of small facts |
| The same, if it cannot sign a closing that the commit waits for, or a base | Also what the last closings name |
| A metered friend, or a metered phone that is making its first copy | None |

A metered phone that is asked for all chunks sends only those that small facts need, and only if one of them is not
yet settled. Otherwise a wiped relay would be refilled over its link.

## What it costs

A metered guardian fetches its backlog of a journal once after each removal, recovery or replaced large value, and
in a rotation if it learns the decision before the commit exists. A metered device that saves a video and then
deletes it sends the video, since its later saves descend from it. The quota bounds both. A value that is saved
afterwards waits again: the tests check that a second photo stays behind.

## Old values on a metered device

The key of a large value is inside its last fact, which a metered device does not fetch. So the device knows that
large values wait, and not for which keys. It keeps their heads in the store, and marks every version that it shows
as `may_be_outdated` until they have come.

Two ways to name the keys were left unbuilt. The author could add a small fact for each large value, which every
replica would then keep for good. Or the mailbox could send the last facts alone, and would have to read every
chunk to find them. Refusing reads meanwhile would make a metered phone useless.
