# Knowing that nothing is missing

The corner cases and tests of [completeness.md](../../docs/protocol/completeness.md), which has the main rules.

## Complete as of a time

**Invariant.** A device that is complete as of time T holds every fact that was acknowledged before T. It trusts no relay for
that, and no clock but its own.

**Rule.** A device [challenges](keys.md#challenges) its guardians daily. Each guardian's proof names three things:

- The last fact that it has vouched for in each log of a current device.
- The latest epoch that it is in, or has helped to begin by a closing.
- The [handovers](keys.md#wraps-and-handovers) that it holds, from which a new device can make the older data keys.

The device is **complete as of T** once all of these are true:

1. It has taken its epoch over (R10), and has that epoch's keys. That covers what was acknowledged in earlier epochs.
2. It has proofs from a quorum of that epoch's guardians, to challenges that it made at T or later. Every quorum includes a
   guardian that holds each fact acknowledged in this epoch. A revoked seat's proof does not count.
3. It holds every fact that those proofs name. Heads of devices that have left since do not count, as in R3.
4. None of those proofs names a later epoch. If a later epoch had begun, every quorum would include a guardian that had closed this one.

The device keeps T in its data folder. So T goes back if that folder is put back, and is unknown after a repair or a new seat
until the proofs have been checked again. On a metered link the device leaves large values out of 1 and 3, and says so.

**Tests.** `tests/node/wakes/completeness.rs`, the model check `tests/agreement/completeness.rs`, and the simulator's `complete` checker.

## Recoveries and handovers

**Invariant.** A recovery is not done while it lacks an acknowledged save, or a handover that would open one.

**Rule.**

- A recovering device challenges the guardians as soon as it has its seat, and is done only once it is complete. The guardians
  who acknowledge its base give their proofs in the same wake, so that takes no more wakes.
- A guardian takes a deal over only once it holds a quorum of that deal's [handovers](../../docs/protocol/keys.md). The leavers keep their keys
  until then, and give their handovers again if those are lost. Receipts and closings do not wait for that.
- A closing says whether its guardian has signed a handover. A guardian waits for
  a deal's handovers only if each closing in the commit promises one.
- A handover also says whether its guardian had a quorum of the previous deal's handovers. If it had, the handover counts only on a phone that holds
  such a quorum too. So newcomers fetch the handovers of earlier deals as well.
- A guardian's vault remembers that it has held a quorum of handovers. From then on its proofs say so, even while its data folder lacks them, so that a device goes on waiting for them.
  A guardian that is still waiting for the latest deal's handovers names a quorum of them too, so the device waits with it.
- A device with a fact that does not open waits for handovers, until it holds all that a quorum's proofs name. Then it goes
  on, since a thief can write a fact that no key opens.

**Example.** A thief's guardian change wraps false keys. Ann recovers through a relay that offers none of the handovers. Each
guardian's proof names three of them, so her new phone answers "recovering" until they have come, and then opens every save.

**Tests.** `node/fuzzing/story/handovers.rs`, and the second model in `tests/agreement/completeness.rs`.

## Reading before a recovery is done

**Invariant.** A recovering device shows no data until it can show every save that was acknowledged before its recovery committed.

**Rule.** A recovery is **whole** once the new device has the commit and all the keys, has signed its base, and has opened every ancestor of that base.
The commit's closings name all that was acknowledged (R10), and the base descends from all that they name (R11). So this needs no proof and no receipt.

- From then on the scope `Restored` answers as `Latest` will, and `read` works. A value whose receipts the device lacks is marked pending.
- All else still answers "recovering": saves, `view`, `sign` and the other scopes. `Settled` could lack an acknowledged save whose receipts are lost.
- A recovery with an ancestor that does not open is never whole. That may be a thief's garbage, or a save whose handovers a relay holds back.
  Only the proofs tell which, so its reads wait until it is done.
- Only the proofs would show that a later recovery has replaced this device. Until it hears of that, it reads the data as of its own commit.

**Example.** Bob, Cy and Di say yes to Ann's new phone, and then wake one at a time. After seven wakes the recovery has committed, and Ann reads her contacts.
After two more, all three hold her base, and she can save.

**Tests.** `tests/node/whole.rs`, and the simulator's `recovery` checker.
