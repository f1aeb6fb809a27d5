#!/bin/bash
# A successor's history is latest first: after a thief's delete, `--history` gives the last acknowledged value, and not the one that it replaced.
export DAY K
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
two_devices; put a pin old; rounds 2 a $G b; wake a
change() { sleep 1; put b pin new; rounds 2 b $G; wake b; [ "$(state b pin)" = acknowledged ] || die "not acknowledged"; }
[ $CONTROL = 1 ] && { change; wake a; }
k a succeed >/dev/null || die succeed; refound a; rounds 3 a $NEW
[ $CONTROL = 1 ] || change                             # the trigger: the successor has a copy of the earlier value
k b delete pin >/dev/null || die delete; wake b a      # b is stolen, and the quorum is gone
k a succeed >/dev/null || die again; rounds 3 a $NEW; wake a
k a abandon --former >/dev/null || die abandon
WIDE=500 show a export out --history
want "get --history" "$(k a get pin --history | jq -r '.base64|@base64d')" new
want "export --history" "$(cat out/pin)" new
exit $BAD
