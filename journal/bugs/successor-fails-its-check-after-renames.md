# A successor fails its check after renames

Open. Found by the hostile simulator: 4 of the `renames` seeds 99000000 to 99000199 fail at 5c129b29, and the same four at b7dc70b0.

| Seed | The checker says |
| --- | --- |
| 99000038, 99000054 | The key `inbox` has no value, though one of 65,636 bytes is firm. |
| 99000024 | The key `draft` lacks a firm value, or has them in another order. |
| 99000091 | The key `inbox` shows a value that is not firm. |

**Test.** `known_issue_a_successor_has_each_firm_value_after_renames`.
