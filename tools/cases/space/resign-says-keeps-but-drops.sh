#!/bin/bash
# A guardian that is told "It keeps the data until it is replaced" must keep it.
source "$(dirname "$(realpath "$0")")/space.bash"
G="g1 g2 g3 g4 g5"; phone ann new $G; found ann $G
k ann put note precious >/dev/null; rounds 2 ann $G; wake ann; [ "$(state ann note)" = acknowledged ] || exit 2
[ -n "${CONTROL:-}" ] || k g3 resign ann --drop >/dev/null || exit 2   # offline; then the guardian thinks better of it
"$K" --home "$D/g3" resign ann 2>&1 | tee said; grep -q 'keeps the data' said || exit 0
rounds 2 $G
want "g3's phase" "$(k g3 status ann | jq -r '.. | .phase? // empty' | head -1)" active
rm -rf ann g4 g5; yes_to "$(ask new g1 ann)" g1 g2 g3 2>/dev/null; rounds 7 g1 g2 g3 new
want "the note after a recovery by g1, g2 and g3" "$(state new note)" acknowledged
exit $BAD
