# The ward of a deleted identity's phone gets no pin

`whoever_deletes_their_identity_still_guards_their_wards` bounds all the bytes that the phone holds, which include its ward's journal. That had no fact, and would now have one with [a pin](../pins.md), and receipts for it.
So the ward admits that acceptance without its pin, as if it came from 0.9.0. The steps and the bound are the same.

**A second reading:** it is as strict about what the deletion leaves, since the bytes that it counts are the same as before. It no longer shows that a ward with a pin gets its saves acknowledged by such a phone, but only `same_person` reads a pin.
