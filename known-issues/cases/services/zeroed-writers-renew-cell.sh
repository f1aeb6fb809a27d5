#!/bin/bash
# A page of zeros in the table `writers` under a running relay is counted again "while the cell goes on", and phones still sync.
H=$(realpath "$(dirname "$0")"); source "$H/../../faults/json.bash"; source "$H/../../../tools/cases/operator/service.bash"
service 1; serve; G=(g1 g2 g3 g4 g5); phone ann "${G[@]}"; found ann "${G[@]}"
sql() { admin 0 $DB "$1"; }; sums() { op status | head -1; }
k ann put note one >/dev/null; rounds 2 ann "${G[@]}"; need "a sync" "$(syncs ann)" 0; sleep 2; sums
site=$(op status | sed -n "s/^  \(.\): primary/\1/p"); sql "create extension pg_buffercache"
kill -STOP "${RPID[9]}"
file=$(sql "select pg_relation_filepath('kinfold.writers'), count(pg_buffercache_evict(bufferid)) from pg_buffercache where relfilenode = pg_relation_filenode('kinfold.writers')")
[ -n "${CONTROL:-}" ] || dd if=/dev/zero of="$SITES/cell0-$site/data/${file%|*}" bs=8192 count=1 conv=notrunc status=none || exit 2
kill -CONT "${RPID[9]}"; sleep 8; sums; grep 'WARN\|ERROR' rs/log | cut -c1-250
want "renewals" "$(grep -c 'was put back' rs/log)" 0; want "Ann's sync" "$(syncs ann 5s)" 0; cut -c1-250 sync.out
exit $BAD
