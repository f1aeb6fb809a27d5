#!/bin/bash
# `list --pending` must list every orphan behind a damaged save, also if pending saves fill its page.
source "$(dirname "$0")/../family.bash"; source "$FAULTS/rot.bash"
phone ann $G; found ann $G
filler ann scan; for name in a1 a2 a3; do put ann $name orphan; done
rot ann scan "1 2"; rounds 3 ann g1 g2 g3
[ "$(k ann orphans | jq '.orphans | length')" = 3 ] || die "no orphans"
mkdir notes; for i in $(seq "$([ $CONTROL = 1 ] && echo 10 || echo 2100)"); do echo v >"notes/z$i"; done   # the trigger: more than a page
k ann import notes >/dev/null || die import
want "the orphans that it lists" "$(k ann list --pending | jq -c '[.keys[].key | select(startswith("a"))]')" '["a1","a2","a3"]'
exit $BAD
