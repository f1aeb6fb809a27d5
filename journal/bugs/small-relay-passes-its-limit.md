# A very small relay passes its limit

Open, and not traced. **Found by** the hostile simulator: `--cells --kind renames --seeds 34000108`, at 7bd23392. Another commit may draw another story.

**How it shows.** Relay 1 holds 426,883 bytes, where the checker allows 344,064. Its mailbox is refilling, and a twin's disk was put back 70 ms before.

**A guess.** A twin takes all that another has, beyond every bound. So it can hold what each of two twins has taken within its own limit.
