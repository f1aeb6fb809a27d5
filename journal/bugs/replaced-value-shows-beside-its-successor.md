# A replaced value shows beside the one that replaced it
- **Promise:** a replaced value does not show, and no settled view goes back.
- **Found by:** `tools/record_check` at e1ef9b44, with `--seed 623029890 --seconds 180 --with apply,changes,look_ups,serve,kill,large,sites,pause,cut,two_left,two_cells,ages,deletion,clocks,rot,disk --without listen`. The other 22 runs of that set held.
- **State:** open. This run was not repeated, since a seed does not fix the timing. [A case with the same symptom](edit-of-pending-edit-leaves-first-value.md) has since borne out the guess below.

| Second | On one key |
| --- | --- |
| 69 | Device a3 saves X, which is acknowledged. |
| 91 | a3's data folder is put back to before that. |
| 101 | a2 deletes X in a batch, and then puts Y, of 65,534 bytes. Both are pending. |
| 104 | a4 shows only Y, and puts Z with `--replaces` Y. |
| 106 to 112 | a4 is killed and its disk fills. It and a3 are on metered links. |
| 110 | a3 shows both Z and X. |
| 113 | Z is acknowledged, and the settled views of a3 and a2 show X. |

The record shows no lost save. A guess is that Z names Y by hash and does not name X, so that X shows wherever Z counts and Y does not yet. Start with `write/parents.rs`.
