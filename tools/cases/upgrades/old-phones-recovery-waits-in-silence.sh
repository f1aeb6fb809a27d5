#!/bin/bash
# If guardians keep back the key shares of a phone of 0.9.0, they must say that it needs an upgrade.
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/json.bash"
OLD=late; [ -z "${CONTROL:-}" ] || OLD=                                     # the trigger
k() { local h=$1 p=$K; shift; [ "$h" != "$OLD" ] || p=$KINFOLD_090; "$p" --home "$D/$h" --json --quiet "$@"; }
G="g1 g2 g3 g4 g5"; phone ann late $G; found ann $G; k ann put note text >/dev/null; rounds 2 ann $G
yes_to "$(ask late g1 ann)" g1 g2 g3; rounds 4 late $G; wake late
[ "$(k late status | jq -r .own.phase)" != active ] || exit 0
want "a guardian's status names the cause" "$("$K" --home g1 status ann 2>&1 | grep -ci upgrade)" 1
exit $BAD
