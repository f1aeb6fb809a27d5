# A device used a recovery's room twice

Found by the load checker (seed 881403), and traced from its record.

**How it showed.** After a recovery, a device had used its room beyond the quota of 2 MiB, and answered `full`. It got an old data folder back, caught up, and
accepted 450 KB more. No holder had room for those, so 25 saves stayed pending.

**Cause.** That room has a counter, which only two paths raised. Facts that came through the reserve were not counted: all that a phone fetches while it
catches up, and all that a quorum has vouched for. A repair started the counter at 0.

**Fix.** Facts of the seats since the recovery count whichever way they come, up to the size of that room, so deletes keep theirs. A device that has caught up
counts its journal again, since the order of a fetch or a repair can hide them.

**Test.** `a_device_takes_no_second_helping_of_a_recoverys_room`, after a wipe, after a repair, and on a second device.

**Cost.** A recovered journal that is past its quota is read once more after each catch-up, up to a quarter of a quota.

**Given up.** Counting the large values that a metered device has left unfetched. Their heads give only a bound that can be many times too high, so it would
answer `full` with room to spare. Its saves count as made at the same time, and deletes make room for them.

## Three reports of that checker that are no bugs

- **An acknowledged put is missing** (881403). A device lost a pending put with its data folder, reported that, and put the key again. The first put
  came back and stayed replaced, as R5 says. The checker lets a write replace only what the key's history showed just before it.
- **Saves that can never fit** (9106). Several devices saved at once, each within the quota as it knew it, and passed it together. Those saves wait
  until a compaction makes room (R16), and the checker's calm lets no days pass.
- **Every member is catching up** (9106). The checker wiped all holders of a journal but one relay, and then stopped the relays for the calm.
