# Open bugs that have an argument, and no attempt

These have no case yet:

- A draft whose vault was copied back fails each `sync` until it is abandoned.
- A base that was taken back, and that a guardian brings again just before it is lost, counts as pending until the full journal has room. Saves are acknowledged meanwhile.
