#!/bin/bash
# A phone that copied a journal for a guardian change that was cancelled can get rid of it: `resign` drops it within 30 days.
H=$(dirname "$(realpath "$0")"); source "$H/../../../known-issues/faults/json.bash"; source "$H/../../../known-issues/faults/days.bash"
DAY=0; k() { local h=$1; shift; on_day $DAY "$K" --home "$D/$h" --json --quiet "$@"; }
G="g1 g2 g3 g4 g5"; phone ann g6 $G; found ann $G; k ann put note precious >/dev/null; rounds 2 ann $G
enlist ann g6; ID=$(k ann guardians change --add g6 | jq .operation); wake ann g6
[ "$(k g6 status | jq '.held[0].facts')" = 1 ] || exit 2
if [ -n "${CONTROL:-}" ]; then
  CODE=$(k ann requests | jq -r '.requests[0].code'); wake $G; for g in $G; do k $g approve "$CODE" >/dev/null; done
else k ann operations cancel $ID >/dev/null; k ann rotate >/dev/null; fi   # the trigger: it never gets its seat
rounds 4 ann $G g6; "$K" --home g6 resign ann ${CONTROL:+--drop}
for DAY in 0 1 35 70 400; do rounds 2 g6 ann $G; done
want "facts 400 days after resign" "$(k g6 status | jq '.held[0].facts // 0')" 0
exit $BAD
