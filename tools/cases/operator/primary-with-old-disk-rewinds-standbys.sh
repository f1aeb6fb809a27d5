#!/bin/bash
# If only the primary's site restarts with an old disk, no confirmed upload is lost: both standbys have it.
HERE=$(realpath "$(dirname "$0")"); source "$HERE/../../../known-issues/faults/json.bash"; source "$HERE/service.bash"
SITES=; service 1; serve
G=(g1 g2 g3 g4 g5); phone ann tablet "${G[@]}"; found ann "${G[@]}"; add_device ann tablet; rounds 4 ann "${G[@]}" tablet
k ann put note old >/dev/null; rounds 2 ann "${G[@]}" tablet; need "the tablet's note" "$(val tablet note)" old
data=$SITES/cell0-a/data; need "the primary" "$(op status | grep -c 'a: primary')" 1
pid=$(head -1 "$data/postmaster.pid"); need "the server's folder" "$(readlink /proc/$pid/cwd)" "$data"
kill -STOP $pid; all=$(pgrep -P $pid); kill -STOP $all; cp -a "$data" snapshot; kill -CONT $all $pid; sleep 3
k ann put note new >/dev/null; rounds 2 ann "${G[@]}"; need "the later save" "$(state ann note)" acknowledged
[ -n "${IDLE:-}" ] || { H=(h1 h2 h3 h4 h5); phone bob "${H[@]}"; found bob "${H[@]}"; head -c 70000000 /dev/urandom >film; k bob put film --file film >/dev/null; wake bob; }
# The relay is in the same site, unless it STAYS.
[ -n "${STAYS:-}" ] || relay_down 9; "$K" fleet site "$SITES" 0 down >/dev/null || exit 2
[ -n "${CONTROL:-}" ] || { rm -rf "$data"; mv snapshot "$data"; }
if [ -n "${OUTAGE:-}" ]; then for s in 1 2; do "$K" fleet site "$SITES" $s down; done; sleep 22; for s in 0 1 2; do "$K" fleet site "$SITES" $s up; sleep 3; done
else "$K" fleet site "$SITES" 0 up >/dev/null; fi; began=$SECONDS
until op status | grep -q 'All partitions' || [ $((SECONDS - began)) -gt 60 ]; do sleep 1; done; op status | cut -c1-150
want "whether the cell is served within a minute" "$(op status | grep -c 'All partitions')" 1
if [ $BAD = 1 ]; then 
  # What docs/deploying.md says to do for a copy that follows no primary.
  timeout 20 patronictl -c "$SITES/cell0-b/patroni.yml" reinit cell0 cell0-b --force | tail -1
  for _ in $(seq 30); do op status | grep -q 'All partitions' && break; sleep 1; done
fi
grep -h 'running pg_rewind from cell0-a$\|promoted self\|removing\.\.\.' "$SITES"/cell0-?/log | sort | cut -c1-150
[ -n "${STAYS:-}" ] || relay_up 9; sleep 3
code=$(syncs tablet); cut -c1-200 sync.out; note=$(val tablet note)
want "the tablet's sync and note" "$code $note" "0 new"
want "times that the relay found a confirmed commit gone" "$(grep -c 'put back' rs/log)" 0
exit $BAD
