# Once an emptied cell was made anew, the others erased no object

**Found by** the tester of the stamps (a model). **Case and test:** the one of this name, in tools/cases/operator/.

**Cause.** A [stamp](block-copy-deletes-originals-objects.md) named its cell only by name. The new cell had not come past the old one's stamps, so they passed for a copy's.

**Fix.** A stamp also names the cell's origin, which a block-level copy shares. Stamps of another origin are passed over.

**Cost.** None.
