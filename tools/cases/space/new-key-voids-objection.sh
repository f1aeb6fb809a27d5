#!/bin/bash
# A current device's cancel that every guardian holds must block the end, second yeses or not, also if that device has just replaced its key.
source "$(dirname "$(realpath "$0")")/space.bash"
G="g1 g2 g3 g4 g5"; phone ann tab $G; k ann create >/dev/null; for g in $G; do enlist ann $g; done
a=$(k tab accept "$(k ann invite device | jq -r .invitation)"); k ann admit "$(jq -r .acceptance <<<"$a")" --code "$(jq -r .code <<<"$a")" >/dev/null || exit 2
k ann found >/dev/null; rounds 3 ann $G tab; k ann put note precious >/dev/null; rounds 2 ann $G tab
[ "$(state ann note)" = acknowledged ] || exit 2
start_deletion ann $G; wake tab                                   # the thief has ann, and the owner tab
if [ -n "${CONTROL:-}" ]; then k tab rotate; else k tab replace-key; fi >/dev/null || exit 2
wake tab g1 g2 g3                                                 # the guardians start to vote on that
show tab delete-account --cancel; k tab sync --at-most 20s >/dev/null 2>&1 || exit 2   # both mailboxes hold the cancel; tab then sleeps
for DAY in 0 15 31 45; do rounds 4 $G ${AWAKE:-}; done
on_day $DAY "$K" --home "$D/g1" requests 2>&1
C=$(k g1 requests | jq -r '.requests[0].code // empty'); [ -z "$C" ] || for g in g1 g2 g3; do k $g approve "$C" >/dev/null; done
rounds 4 $G; wake tab
want "the note" "$(fate tab note)" kept
exit $BAD
