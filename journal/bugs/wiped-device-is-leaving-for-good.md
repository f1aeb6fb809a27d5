# A device that was behind and leaving could neither catch up nor remove the thief

- **Found by:** a tester of removals and recoveries (a model).
- **Showed:** a thief asked for the removal of Ann's phone, lost that epoch and never woke again. Her phone lost its data folder. From then on every call answered `busy`, also `devices remove`.
- **Cause:** since [a removal lasts](../a-removal-lasts.md), the way out for a leaving device is to remove its remover. The argument said that it needs no facts for that, but a phone that was catching up neither queued nor proposed a removal.
- **Fix:** a leaving device queues and proposes removals as soon as it holds the commits that its vault remembers. That also goes for a new device that has yet to fetch its data. It first ends what a removed seat of the same phone had queued.
- **Test:** `so_does_one_that_has_lost_its_data_folder`, and the case of this name.
- **Cost:** none known. `recover` on that same phone still answers `busy` until the remover has gone.
