# One flipped bit in one relay's copy of the bans banned a journal in the whole cell

- **Found by:** the tester of the operator's tools (a model).
- **Showed:** a journal had been banned, and the ban lifted. The last digit of its number rotted in one relay's copy, and that relay restarted. All three twins dropped the mailbox, with a confirmed save.
- **Cause:** the copy was text with no checksum. A higher number wins, and an odd one is a ban.
- **Fix:** each line has a checksum, and one that fails it is skipped. The slips have the same numbers.
- **Tests:** the case of this name, and `no_flipped_bit_in_the_copy_makes_up_a_number`.
- **Cost:** the file has a third column. One of the first release with cells is still believed, and is written again at the first start.
