# A delete waits behind a refused save

Open. Found by the tester of cells (a model).

- **Showed:** a cell at `total_bytes_max` refuses a small save, so its user deletes a value on that device. The delete never reaches the cell. One from another device does.
- **Cause:** the delete follows the refused save in one log, and the room for deletes admits only the delete itself.
- **Tried:** a device repeats its deletes in the spare log (`write/stuck.rs`) whenever a mailbox is full and no peer is level, as it does in a full journal. That is five lines, and the case passed.
  But a delete then overtakes a put that may wait for weeks. On the real programs, a rename of 60 KB by `put` and `delete` left the other device with neither name, where today it keeps the old one. Losing the first phone would then lose an acknowledged value. Any relay could bring that about by saying `full`, so the wait stays.
- **Rejected unbuilt:** letting the saves ahead of a delete use the room for deletes. A relay cannot tell a delete from a small put, so ordinary saves would use that room up, and the next delete would wait again.
- **To try:** repeat only a delete that the app has marked as standing alone. That needs a new call.
- **Test:** the case `delete-waits-behind-refused-save`.
