# A forwarding relay does not hold the saves that it confirms

The hostile simulator's `wakes` checker requires that a phone which has caught up has given its pending saves to a peer. It looked for them on the disk of the relay that the phone had dialled.

With several cells that relay may only forward. So with `--cells` it now also looks on the disks of all the service's relays, as they were when a relay sent a frame in that wake.
The audit of cells requires more of the same confirmation: two sites. Other runs are checked as before.

**A second reading** found other runs unchanged, and runs with `--cells` looser than the rule needs. A save counts on any relay's disk, also outside its journal's cell, and whichever relay had sent the frame.
So only the audit of cells shows that the right cell holds it.

The checker has since been tightened: only the three disks of the journal's own cell count. They still count whichever relay had sent the frame.
