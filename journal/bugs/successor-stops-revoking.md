# A successor stopped revoking a removed phone's seats

**Found by** a reader of the manual (a model).

**How it showed.** Bob removed a stolen phone that guarded Cy, and then made a successor. If Cy's mailboxes lost the revocation before her members fetched it, nobody delivered it again.

**Cause.** A device delivers the revocations that its own journal has from removed devices. A successor had no removal, and copied the notes without their revocations.

**Fix.** A pass copies those notes whole into a context of their own, which every device of the successor delivers. While the successor is a draft, or the phone waits for its seat there,
the phone delivers them from the former journal.

**Left.** A successor of 0.8.0 gets them with its next `succeed`, and so only while a device keeps the former journal.

**Cost.** One save for each such note. A thief's notes count too, and they took more room in the former journal.

**Test.** `a_successor_goes_on_revoking_the_seats_of_a_removed_device`.
