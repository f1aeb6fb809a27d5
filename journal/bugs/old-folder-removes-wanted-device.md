# An older data folder changed what an adder had heard

**Found by** the tester of the fixes of seats (a model). [An earlier fix](finished-addition-outlives-removal.md) caused the first form.

**How it showed.** A device heard of a refused removal, and added that tablet knowingly. Its data folder was put back, and it removed the tablet unasked (P25).
In the second form it lost its folder, took an earlier addition for a knowing one, and seated the thief (P33).

**Cause.** Only a row said whether it had held the letter. Without that row, it went by the letters in whichever folder it had.

**Fix.** That is decided once, as the addition is queued, and kept in its nonce in the vault.

**Test.** `an_older_data_folder_does_not_change_whether_an_adder_had_heard_of_the_removal`.

**Cost.** Most additions' nonces have 40 random bits, and not 64.
