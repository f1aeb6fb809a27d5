#!/bin/bash
# What a thief deletes on the owner's only device must come back with a recovery, however late that is.
H=$(dirname "$(realpath "$0")"); source "$H/../../../known-issues/faults/json.bash"; source "$H/../../../known-issues/faults/days.bash"
DAY=0; k() { local h=$1; shift; on_day $DAY "$K" --home "$D/$h" --json --quiet "$@"; }
G="g1 g2 g3 g4 g5"; phone ann new $G; found ann $G
head -c 2000000 /dev/urandom > photo; k ann put photo --file photo >/dev/null; rounds 2 ann $G; wake ann
[ "$(state ann photo)" = acknowledged ] || exit 2
k ann delete photo >/dev/null; rounds 2 ann $G                     # by the thief, who then keeps the phone online
DAYS="8 16 30 60 90 110 125 140"; [ -z "${CONTROL:-}" ] || DAYS="8 16 30"   # the trigger: Ann waits over 90 days
for DAY in $DAYS; do rounds 3 ann $G; done
yes_to "$(ask new g1 ann)" g1 g2 g3; rounds 5 $G new
[ "$(k new recover | jq -r .state)" = "done" ] || exit 2
want "the photo in the history" "$(k new get photo --history | jq -r .base64 | base64 -d | cmp -s - photo && echo kept || echo gone)" kept
exit $BAD
