# A busy relay of 0.8.0 is reported as "not a relay"

**A regression of 7033ce76.** Its journal entry lists this as a cost, but `docs/upgrading.md` does not say to upgrade relays first.

**Promise.** P298 and P94 (the cause is named), P135 (it hears busy), P305 (later releases work with this one).

**Trigger.** A new phone dials a relay of 0.8.0 that refuses handshakes. Here its disk hangs. A crowd takes the same path.

**Expected.** "is busy", as a phone of 0.8.0 says. **Came.** "what answers for ... is not a relay". By the code, the phone also loses the long back-off that a storm needs. That was not measured.

**Cause.** `net/tls.rs:158` takes only the alert 213 for `Busy`, and 0.8.0 sends `access_denied`.

**Repeats.** 2 of 2. New phone with new relay (`CONTROL=1`), old with old and old with new all say busy.

**Cure to try.** Remember for each relay's key whether it has shown that it knows `busy/1`, and until then take `access_denied` for busy.

Found by the tester of the phones' fixes (a model).

**Open: two histories look the same.** In one, a relay of 0.8.0 is crowded. In the other it is well, and a filter is in the way. In both the phone has reached that relay before, and now gets the seven bytes of `access_denied` for its hello.
The cure above only moves the wrong answer to the second history, where it also keeps the phone away from a sound relay. It ends with the relay's upgrade. The case is in known-issues/cases/stalls/.
