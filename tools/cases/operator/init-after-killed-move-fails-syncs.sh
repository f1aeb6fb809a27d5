#!/bin/bash
# A move that is killed and run again leaves its journals current, even if `init`, which is safe to run again, ran in between.
HERE=$(realpath "$(dirname "$0")")
source "$(dirname "$0")/../../../known-issues/faults/json.bash"; source "$HERE/service.bash"
service 2; serve
G=(g1 g2 g3 g4 g5); phone ann "${G[@]}"; found ann "${G[@]}"; J=$(k ann pass | jq -r .journal); P=$((16#${J:0:4} / 64))
ms=60; try=0; from=$((P / 512)); to=$((1 - from))
for try in $(seq 400); do
  timeout -s KILL "0.$(printf %03d $ms)" "$K" service move $P --to cell$to --config rs/relay.toml >/dev/null 2>&1
  sleep 0.1; op status --json >status.out; [ "$(jq .unserved_partitions status.out)" != 1 ] || break
  if jq -e ".cells[$from].partitions | index($P)" status.out >/dev/null; then ms=$((ms + 1 + RANDOM % 9)); else ms=$((ms - 1 - RANDOM % 9)); fi
  op move $P --to cell$from >/dev/null 2>&1; [ $try != 400 ] || exit 2
done 2>/dev/null
[ -n "${CONTROL:-}" ] || { op init; op status | tail -1; }
op move $P --to cell$to --quiet || exit 2; sleep 2
want "sync" "$(syncs ann)" 0; tail -1 sync.out | cut -c1-200
exit $BAD
