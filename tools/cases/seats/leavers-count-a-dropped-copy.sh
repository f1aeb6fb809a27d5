#!/bin/bash
# Replaced guardians keep the facts until all new ones have taken over, or a quorum of them has really held the facts for 30 days.
H=$(dirname "$(realpath "$0")"); source "$H/../../../known-issues/faults/json.bash"; source "$H/../../../known-issues/faults/days.bash"
DAY=0; k() { local h=$1; shift; on_day $DAY "$K" --home "$D/$h" --json --quiet "$@"; }
G="g1 g2 g3 g4 g5"; OLD="g1 g2 g3"; NEW="n1 n2 n3"; phone ann $G $NEW; found ann $G
for n in $NEW; do enlist ann $n; done
k ann guardians change --add n1 --add n2 --add n3 --remove g1 --remove g2 --remove g3 >/dev/null || exit 2
rounds 2 ann $G $NEW; code=$(k ann requests | jq -r '.requests[0].code')        # g4 and g5 sleep from now on
k ann put note precious >/dev/null; wake ann $OLD ann; [ "$(state ann note)" = acknowledged ] || exit 2
for g in $OLD; do k $g approve "$code" >/dev/null; done; rounds 4 $OLD $NEW ann
[ "$(k ann operations | jq -r '.operations[0].state')" = "done" ] || exit 2
[ -n "${CONTROL:-}" ] || k n3 resign ann --drop >/dev/null                      # the trigger, on day 0, and all hear of it
for DAY in 0 15 31; do rounds 2 $NEW $OLD ann; done
holders() { local count=0; for g; do [ "$(k $g status | jq '.held[0].facts')" = 0 ] || count=$((count + 1)); done; echo $count; }
echo "on day 31 the save is on $(holders $NEW g4 g5) present guardians and $(holders $OLD) leavers"
[ "$(holders $NEW g4 g5)" -ge 3 ] || [ "$(holders $OLD)" = 3 ]
