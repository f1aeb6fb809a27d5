# A cell at its limit took no deletes, so its users could not free it

- **Found by:** reading the code, for [a cell's room](../room-of-a-cell.md).
- **Cause:** a journal keeps room for deletes, but that was gone once the relay was at `total_bytes_max`. A lone relay then forgets something. A cell does not.
- **Fix:** a cell takes deletes until it is a sixteenth past its limit, while its disks have room. The facts that closings name may still go on to an eighth.
- **Test:** `a_cell_at_its_limit_takes_deletes_but_no_more_than_their_room`.
- **Cost:** a relay cannot tell a delete from a save of up to 2 KiB, so those come in too. They use up to a quarter of that journal's room for deletes.
- **Left:** a delete behind a larger save that is refused waits with that. Disks that are down to their headroom take no deletes, since a twin might have no room for them.
