# Naming a journal, and taking a seat in it

**Decision:** a journal is addressed by the hash of a one-time founding key. The identity's name is
still the hash of its genesis.

## The problem

The genesis is signed only after five friends have accepted, which can take days. Until then an
invited phone has nothing to ask a mailbox for, and the owner's saves have nothing to be signed under.

## Options

These were argued, not built side by side.

| Option | Why not |
| --- | --- |
| Hand the genesis to each guardian as well | A third token for each friend, and five more chances to forget one. |
| Queue early saves, and write them as facts after the genesis | A second store for values, reads and chunks. Each save would change its name, so nothing could wait for it. |
| Name the identity by the draft id | A founder could sign two geneses under one name, and `verify` would pass both. |
| **Address by draft id, name by genesis** | Two ids. |

A draft is an ordinary journal with one device and no guardians. Its facts are encrypted under a key
that the genesis later wraps like any older data key, so founding rewrites nothing. The founding key
is erased with the genesis, so whoever steals that phone later cannot plant a second genesis in a
wiped relay. Tokens and the vault pin the genesis hash as well.

## What went wrong

- **A thief could void any request to recover.** "A key that left a roster never returns" and "the
  owner's devices see every request" combine badly. The thief seats the request's key as a device,
  which is approved automatically, and the request can then never be eligible. It had hours to do so.
  Found by reading the code against the thief's row of the field faults. A new device seat now
  carries its own key's consent.
- **A phone that slept through being added and removed could not be added again.** Accepting twice
  gave the same key, to be idempotent, and that key was now used. An invitation now says how many
  commits its author held, and a different count gets a fresh key.
- **Replacing a device's own key orphaned its pending saves,** by R11 to the letter. The phone knows
  that they are its own, so its base names them.
