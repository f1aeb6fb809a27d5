# The ward of a deleted identity's phone gets no pin

`whoever_deletes_their_identity_still_guards_their_wards` bounds all the bytes that the phone holds, which include its ward's journal. That had no fact, and would now have one with [a pin](../pins.md), and receipts for it.
So the ward admits that acceptance without its pin, as if it came from 0.9.0. The steps and the bound are the same.
