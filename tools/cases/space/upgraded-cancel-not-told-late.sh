#!/bin/bash
# After an upgrade from 0.7.0, a cancel by a device that never consented must keep the identity, or say that it may be too late and fail `sync`.
export K
export DAY
NEW=$(realpath "$1"); OLD=$(realpath "$2"); set -- "$OLD"
source "$(dirname "$(realpath "$0")")/space.bash"
G="g1 g2 g3 g4 g5"; phone ann $G; found ann $G
k ann put note hello >/dev/null; rounds 2 ann $G; wake ann; [ "$(state ann note)" = acknowledged ] || exit 2
start_deletion ann $G; DAY=15; rounds 1 $G ann
DAY=31; [ -n "${CONTROL:-}" ] || wake ${EARLY:-g1 g2 g3}   # under 0.7.0, each approves the end by itself
K=$NEW; for i in 0 1; do relay_down $i; relay_up $i; done
C=$(k ann delete-account --cancel) || [ $? = 5 ] || exit 2; echo "     $C"
k ann sync --at-most 20s >/dev/null 2>&1; SYNC=$?; LATE=$(k ann status | jq -r '[.. | .cancel_may_be_late? // empty] | any')
echo "     sync exited with $SYNC, cancel_may_be_late: $(jq .cancel_may_be_late <<<"$C") and then $LATE"
rounds 5 $G ann; FATE=$(fate ann note); show ann operations
[ "$LATE" = true ] && [ $SYNC != 0 ] && exit 0
want "the note" "$FATE" kept
exit $BAD
