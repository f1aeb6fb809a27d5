# Open bugs that have had no attempt yet

K23 has a test and only an argument: a device keeps at most 32 logs so that a thief cannot use them up, and `replace-key` is the way out. The case
uploaded-orphans-keep-their-room shows what is left after the fix in [orphans-fill-the-quota.md](orphans-fill-the-quota.md).

These have no case yet:

- A member with no room for a journal keeps a small relay from forgetting it.
- Small saves stay pending while they need the receipt of a guardian that has lost its data folder and has only a metered link.
- A thief's guardian change that was committed under 0.6.0 has no handovers, so its false wrap is mended only by a device with the true keys.
- A save that a repair made again survives another device's delete, if that device saw only the pending original and no quorum had either.
- `export`, `import`, `space` and `compact` hold or read all keys at once.
