# 32 lost data folders use up a device's logs (open)

Known bug K23, found by reading. Test: `known_issue_a_device_that_has_lost_32_data_folders_must_replace_its_key_to_save`.

**How it shows.** A device that has saved after each of 32 lost data folders refuses the next save, and names `replace-key` as the way out. Nothing is lost.

**Cause.** Each lost folder starts a fresh log, and a seat has at most 32.

**The attempt.** The device went back to its last log if it held every tip that its vault remembers. The test's 33 saves then all returned. It was given up for two reasons:

- A crash between the two syncs leaves a folder with a fact that the vault never had, and that folder can come back (R13). Going back signs a second fact at that position.
  R15 takes an unknown fact in a log that is in use for proof of a stale vault, so either a sound phone loses its seat, or a real snapshot goes unnoticed there.
- It does nothing when a folder takes a pending save with it. That save may turn up, and later writes dismiss it only from a later log (R5).

**Why no rule removes the bound.** A position that may hold a lost fact can be used again only by a fork, which costs a branch as a new log does. Holders cannot tell a lost
folder from a thief who claims one, and each branch takes their memory (P5). So some number of losses must end in a refusal. Replacing the key unasked would only
move that to the generation's 48 logs, past which guardians must say yes.
