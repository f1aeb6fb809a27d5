#!/bin/bash
# `service renew` with no `--cell` renews every partition, or fails, even with settings from before a cell was added.
HERE=$(realpath "$(dirname "$0")")
source "$(dirname "$0")/../../../known-issues/faults/json.bash"; source "$HERE/service.bash"
FIRST_CELLS=1 service 2; cp rs/relay.toml rs/earlier.toml
cell_settings 1 >>rs/relay.toml; op init --quiet || exit 2; serve
G=(g1 g2 g3 g4 g5); phone ann "${G[@]}"; found ann "${G[@]}"; J=$(k ann pass | jq -r .journal)
op move $((16#${J:0:4} / 64)) --to cell1 --quiet || exit 2
[ -z "${CONTROL:-}" ] || cp rs/relay.toml rs/earlier.toml
"$K" service renew --config rs/earlier.toml || { echo "ok   it refuses"; exit 0; }
sleep 2; want "sync before any guardian has woken" "$(syncs ann)" 5
exit $BAD
