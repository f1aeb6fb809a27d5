# Large values stop at 31/32 of the quota

`full-journal-refuses-deletes` had each device hold 254 MiB of large values, and a device now refuses those past 248 MiB. Its albums are smaller and its videos larger.
The two devices still fill the journal to 278 MiB between them, and it requires the same.
It now also fails its set-up if the second device refuses its video, since the journal would then not be past its quota.
