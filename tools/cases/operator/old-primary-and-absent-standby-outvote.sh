#!/bin/bash
# After an outage, a primary with an old disk and a site that had been away do not rewind the third copy.
HERE=$(realpath "$(dirname "$0")"); source "$HERE/../../../known-issues/faults/json.bash"; source "$HERE/service.bash"
SITES=; service 1; serve
G=(g1 g2 g3 g4 g5); phone ann tablet "${G[@]}"; found ann "${G[@]}"; add_device ann tablet; rounds 4 ann "${G[@]}" tablet
k ann put note old >/dev/null; rounds 2 ann "${G[@]}" tablet; need "the tablet's note" "$(val tablet note)" old
data=$SITES/cell0-a/data; need "the primary" "$(op status | grep -c 'a: primary')" 1
await() { local end=$((SECONDS + $1)); until "${@:2}"; do [ $SECONDS -lt $end ] || return 1; sleep 1; done; }
site() { "$K" fleet site "$SITES" $1 $2 >/dev/null || exit 2; }; is_served() { op status 2>&1 | grep -q 'All partitions'; }
site 1 down
pid=$(head -1 "$data/postmaster.pid"); need "the server's folder" "$(readlink /proc/$pid/cwd)" "$data"
kill -STOP $pid; all=$(pgrep -P $pid); kill -STOP $all; cp -a "$data" snapshot; kill -CONT $all $pid; sleep 3
k ann put note new >/dev/null; rounds 2 ann "${G[@]}"; need "the later save" "$(state ann note)" acknowledged
relay_down 9; site 0 down; site 2 down; [ -n "${CONTROL:-}" ] || { rm -rf "$data"; mv snapshot "$data"; }
site 0 up; site 1 up; await 35 is_served
site 2 up; await 150 is_served || { op status; exit 2; }; sleep 12; op status | cut -c1-120
grep -h 'running pg_rewind from\|promoted self\|not promoted' "$SITES"/cell0-?/log | sort | cut -c1-150
relay_up 9; sleep 3; code=$(syncs tablet); want "the tablet's sync and note" "$code $(val tablet note)" "0 new"
exit $BAD
