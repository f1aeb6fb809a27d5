# A replaced value came back once its replacer was gone

**Found by** the tester of successors (a model). It was a known issue of 0.8.0.

**How it showed.** One device copied an old value without the other's mark. The other had replaced that value, and had abandoned the former identity or was lost. The old value showed for good.

**Cause.** Only the replacer's former journal showed that the value was replaced.

**Fix and cost.** [Lists of replaced saves](../lists-of-replaced-saves.md).

**Tests.** The two that end in `though_its_replacer_has_abandoned_the_former`, which were expected to fail, and `tests/node/successors_copies/lists.rs`.
