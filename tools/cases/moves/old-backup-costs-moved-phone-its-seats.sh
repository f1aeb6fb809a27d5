#!/bin/bash
# The seats of a phone that has moved must not show as lost if a backup of the old phone is put back and goes online.
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/json.bash"
G="g2 g3 g4 g5"; phone ann old new $G; found ann old $G
cp -a old backup
request=$(k new move request) || exit 2
k old move out "$(jq -r .request <<<"$request")" --code "$(jq -r .code <<<"$request")" --parcel parcel >/dev/null && k new move in parcel >/dev/null || exit 2
k new move unlock "$(k old move finish "$(k new move receipt | jq -r .receipt)" | jq -r .key)" >/dev/null || exit 2
[ -n "${CONTROL:-}" ] || wake backup
rounds 3 new ann $G
want "the new phone's seat" "$(k new status | jq -r '.held[0].phase')" active
want "warnings that it needs a new one" "$("$K" --home ann health | grep -c 'needs a new seat')" 0
exit $BAD
