#!/bin/bash
# If a cell is emptied and then made anew under its name, the other cell still erases a forgotten journal's objects.
H=$(realpath "$(dirname "$0")"); source "$H/../../../known-issues/faults/json.bash"; source "$H/service.bash"; source "$H/../buckets/warrants.bash"
EXTRA=$'[bucket]\nfolder = "../bucket"' FIRST_CELLS=1 service 2; serve; G=(g1 g2 g3 g4 g5); phone ann bob "${G[@]}"; found ann "${G[@]}"; found bob "${G[@]}"
upload() { head -c 100000 /dev/urandom >photo; k $1 put photo --file photo >/dev/null; need "an upload" "$(syncs $1 20s)" 0; await has $2 || exit 2; }
upload ann 1; sleep 1; relay_stop 9; cell_settings 1 >>rs/relay.toml; op init >/dev/null || exit 2; relay_up 9
op balance --quiet --empty cell0 >/dev/null || exit 2; relay_stop 9
# As for new machines or a new PostgreSQL. It serves nothing, so nothing is lost.
[ -n "${CONTROL:-}" ] || { admin 0 postgres "drop database $DB with (force)" && admin 0 postgres "create database $DB owner kinfold"; } || exit 2
op init || exit 2; relay_up 9 "$DAYS_RELAY"; upload bob 2
"$K" --quiet ban "$(k bob status | jq -r .own.journal)" --config rs/relay.toml >/dev/null || exit 2
await all_condemned 1; run_days 9
grep 'keeps objects' rs/log | cut -c1-150; want "journals with objects after the ban" "$(journals)" 1
exit $BAD
