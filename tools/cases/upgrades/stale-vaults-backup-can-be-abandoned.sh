#!/bin/bash
# A backup of 0.6.0 may name an identity that the phone had abandoned with a stale vault. `abandon` must end that.
# The second argument is the program of 0.6.0.
NEW=$(realpath "$1"); OLD=$(realpath "$2")
H=$(dirname "$(realpath "$0")"); source "$H/../../../known-issues/faults/json.bash" "$OLD"
G="g1 g2 g3 g4 g5"; phone $G ada; found ada $G
[ -z "${CONTROL:-}" ] || K=$NEW # control: this release abandons it
cp -a ada copy; k copy abandon >/dev/null || exit 2
export K=$NEW
mkdir restored; cp -a copy/data copy/phone.toml restored
[ -n "${CONTROL:-}" ] || { k restored status | jq -e .situation.restored.identity >/dev/null || exit 2; k restored abandon >/dev/null; }
want "the identity that it names" "$(k restored status | jq -r .situation.restored.identity)" null
exit $BAD
