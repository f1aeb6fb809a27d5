#!/bin/bash
# After a page of zeros in the table `writers` has been mended, a service still erases a forgotten journal's objects.
H=$(realpath "$(dirname "$0")"); source "$H/../../../known-issues/faults/json.bash"; source "$H/service.bash"; source "$H/../buckets/warrants.bash"
EXTRA=$'[bucket]\nfolder = "../bucket"' service 1; serve; G=(g1 g2 g3 g4 g5); phone ann bob "${G[@]}"; found ann "${G[@]}"; found bob "${G[@]}"
sql() { admin 0 $DB "$1"; }; journal() { k $1 status | jq -r .own.journal; }
upload() { head -c 100000 /dev/urandom >photo; k $1 put photo --file photo >/dev/null; need "an upload" "$(syncs $1 20s)" 0; await has $2 || { cat rs/log; find bucket -type f; exit 2; }; }
upload ann 1; sleep 2; relay_stop 9
site=$(op status | sed -n "s/^  \(.\): primary/\1/p"); sql "create extension pg_buffercache"; sql "vacuum kinfold.writers"; sql checkpoint
sql "select count(pg_buffercache_evict(bufferid)) from pg_buffercache where relfilenode = pg_relation_filenode('kinfold.writers')" >/dev/null
[ -n "${CONTROL:-}" ] || dd if=/dev/zero of="$SITES/cell0-$site/data/$(sql "select pg_relation_filepath('kinfold.writers')")" bs=8192 count=1 conv=notrunc status=none || exit 2
relay_up 9 "$DAYS_RELAY"; sleep 4; upload bob 2
"$K" --quiet ban "$(journal bob)" --config rs/relay.toml >/dev/null || exit 2
await all_condemned 1; run_days 9
grep 'WARN\|ERROR' rs/log | cut -c1-250; want "journals with objects after the ban" "$(journals)" 1
exit $BAD
