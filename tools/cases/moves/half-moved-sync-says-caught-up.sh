#!/bin/bash
# A phone that has only a part of its parcel must not say that it has caught up.
source "$(dirname "$0")/moves.bash"
G="g1 g2 g3 g4 g5"; phone ann new $G; found ann $G
head -c 3000000 /dev/urandom > photo; k ann put photo --file photo >/dev/null; move_out ann new parcel || exit 2
if [ -n "${CONTROL:-}" ]; then k new move in parcel >/dev/null; else head -c 1500000 parcel | k new move in - 2>/dev/null; fi
show new sync; k new sync >/dev/null 2>&1
want "sync succeeds while the phone is $(k new status | jq -r .situation)" "$([ "$(k new sync 2>/dev/null | jq .caught_up)" = true ] && echo yes || echo no)" no
exit $BAD
