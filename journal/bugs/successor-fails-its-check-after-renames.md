# A successor shows a value that is not firm

Open. Found by the hostile simulator: `renames` 99000091, the only one left of 200 seeds.

The extra value is another device's pending save, which that device later replaced. It stands behind the right value, and nothing of the key is lost.

**Likely cause,** by reading. The copying device had signed a base after a removal, and held that save but not its replacement. A base descends from what the closings name, and `judge` counts all ancestors of a device's own pending writes as firm.
Neither the checker nor R20 does. Seventeen tries without a removal did not show it on the real program.

**Cure to try.** Confirm that descent, and then let R20 and the checker count such ancestors as firm.

**Test.** `known_issue_a_successor_shows_only_firm_values_after_renames`.
