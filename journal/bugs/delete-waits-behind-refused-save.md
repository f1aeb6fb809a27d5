# A delete waits behind a refused save

Open. Found by the tester of cells (a model).

- **Showed:** a cell at `total_bytes_max` refuses a small save, so its user deletes a value on that device. The delete never reaches the cell. One from another device does.
- **Cause,** by reading: the delete follows the refused save in one log, and the room for deletes admits only the delete itself.
- **To try:** nothing has been tried. Let the small saves ahead of a delete use that room too, within a bound for each device.
- **Test:** the case `delete-waits-behind-refused-save`.
