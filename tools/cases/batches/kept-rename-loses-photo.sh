#!/bin/bash
# Keeping the orphans of a renamed photo on a metered link must leave it a name that a recovery restores (R1).
source "$(dirname "$0")/../family.bash"
two_devices; head -c 300K /dev/urandom >film; put a film --file film; rounds 2 a $G b
k b rename film wedding >/dev/null || die rename
k a devices remove b >/dev/null; wake a $G; wake b; rounds 3 a $G; wake a
[ "$(k a orphans | jq '.orphans | length')" = 2 ] || die "the rename is not orphaned"
k a orphans --keep >/dev/null || die keep
METERED=--metered; [ $CONTROL = 0 ] || METERED=       # the trigger
for WHEN in "once they are kept" "once its old name has a note"; do
  for _ in 1 2; do sleep 2 | k a serve $METERED --until-stdin-ends >/dev/null 2>&1; wake $G; done
  want "the photo's acknowledged names $WHEN" "$(k a list --settled | jq '[.keys[].versions[] | select(.bytes > 4)] | length')" 1
  put a film note
done
exit $BAD
