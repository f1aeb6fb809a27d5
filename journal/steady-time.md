# Waits count only time that has surely passed

**Decision:** a phone adds up its machine's uptime, sleep included, and keeps the sum in its vault. Every
wait that protects someone counts that sum, which the code calls steady time (`node/clock.rs`).

## The problem

0.5.0 stored the end of each wait as a wall time. Three guardians said yes to a recovery while their clocks
were three days slow. The clocks were corrected, and the recovery went through 1 s into its two days. A
clock that was a year fast held a yes for a year. A guardian's notice, a leaver's 30 days and a compaction's
30 days were timed in the same way.

## Options

These were argued, and only the last was built.

| Option | Why not |
| --- | --- |
| Count the process's monotonic clock | An app that runs 20 minutes a day would wait 144 days for two. |
| Count the wall clock, but at most so much for each wake | Setting the clock before each wake still ends the wait, and a phone that wakes seldom waits too long. |
| Count days on which the phone woke | The days come from the wall clock. |
| Ask a relay for the time | A bad relay is inside the promises, and phones may have no relay. |
| Uptime, without knowing which boot it is | Safe, but a phone that reboots nightly and wakes at the same hour gains almost nothing on the days when its uptime is a little higher than the day before. It is what a platform without a boot id gets. |
| **Uptime and the boot's id** | It loses only the time from a boot's last wake to the next start of the machine. |

## How it counts

Within one boot, it adds the growth of the uptime. In a new boot, all of the uptime so far came after the last
reading, so it adds that.

That last step is wrong for a disk that is moved to a machine which is already running, as a container is: 200
days of another machine's uptime would end every wait. So a new boot counts for no more than the wall clock has
moved, in either direction. A move shows as a few seconds, while a clock that was set by a year caps nothing.
Ending a wait early now takes a moved disk and a wrong clock at once.

The cap has a catch. If the first reading of a boot were lost in a crash, and the clock were set before the
second, the second could count the reboot for more, and steady time would jump. So the first reading of each boot
goes into the vault before anything that rests on it. Later readings are stored with any other write to the
vault, and otherwise once a wake while a wait runs.

It lives in the vault because the waits do, and because a vault that goes back costs the seat anyway. A
compaction's wait is in the data folder, which can outlive a vault, so it notes which phone timed it.

Steady time starts at the wall time of the first opening. So the ends that 0.5.0 stored stay valid without a
migration. A yes or a compaction whose end is further off than its whole wait is pulled in.

## How it was checked

- A property test runs up to 40 steps of random sleeps, reboots, wall times and lost writes, with and without
  boot ids. No two readings are ever further apart than real time.
- `tests/node/waits.rs` sets all clocks by a year either way in each kind of wait. Each wait holds an hour
  before its end, and is over an hour later.
- The library reads uptime by a system call that `LD_PRELOAD` does not reach. So `tests/sockets/waits.rs` reopens
  a real phone twice a second with its wall clock years off, and times a 4 s wait from outside.

## What it costs

A wait is longer by the time that the phone is switched off, and by the time between its last wake and each
shutdown. A laptop that is on for an hour a day is a slow guardian. For compactions that matters little, because
[a quorum's count stands for all](space-comes-back.md). The code for Android and Apple has not been run there.
