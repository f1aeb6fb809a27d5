#!/usr/bin/env bash
# The history is latest first: a parked orphan does not come before another device's later, acknowledged value (P72).
FAULTS=$(realpath "$(dirname "$0")/../../../known-issues/faults"); source "$FAULTS/json.bash"; source "$FAULTS/rot.bash"
G="g1 g2 g3 g4 g5"; sleep 1; phone a b $G; found a $G; add_device a b; rounds 4 a b $G; k a put will first >/dev/null; rounds 2 a $G a b
filler a scan; k a put will second >/dev/null
if [ -n "${CONTROL:-}" ]; then :; else rot a scan "1 2"; fi   # the trigger
rounds 3 a $G a b; sleep 2; k b put will third >/dev/null; rounds 2 b $G a; [ "$(val a will --settled)" = third ] || exit 2
"$K" --home a list --history; WIDE=600 show a export all --history
want "get --history" "$(k a get will --history | jq -r '.base64|@base64d')" third; want "export --history" "$(cat all/will)" third
exit $BAD
