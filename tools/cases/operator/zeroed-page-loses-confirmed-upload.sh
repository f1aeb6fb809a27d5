#!/bin/bash
# A page that reads as zeros on a cell's primary costs no confirmed upload, since both standbys have it.
HERE=$(realpath "$(dirname "$0")"); source "$HERE/../../../known-issues/faults/json.bash"; source "$HERE/service.bash"
service 1; serve
G=(g1 g2 g3 g4 g5); phone ann bob "${G[@]}"; found ann "${G[@]}"; found bob "${G[@]}"
k ann put note hello >/dev/null; need "Ann's upload" "$(syncs ann)" 0; relay_stop 9
site=$(op status | sed -n 's/^  \(.\): primary/\1/p'); sql() { admin 0 $DB "$1"; }
sql "create extension pg_buffercache"; sql "vacuum kinfold.heads"; sql checkpoint
page=$(sql "select (ctid::text::point)[0] from kinfold.heads where name = decode('$(k ann pass | jq -r .journal)', 'hex')"); sql checkpoint
sql "select count(pg_buffercache_evict(bufferid)) from pg_buffercache where relfilenode = pg_relation_filenode('kinfold.heads')" >/dev/null
file=$SITES/cell0-$site/data/$(sql "select pg_relation_filepath('kinfold.heads')")
# The control's page is garbage, which relays mend.
dd if="$([ -n "${CONTROL:-}" ] && echo /dev/urandom || echo /dev/zero)" of="$file" bs=8192 count=1 seek=$page conv=notrunc status=none || exit 2
relay_up 9; for _ in 1 2 3; do for g in "${G[@]}"; do echo -n "$(syncs $g 4s) "; done; done; echo
want "Ann's sync" "$(syncs ann)" 0; want "her note after three wakes of each guardian" "$(state ann note)" acknowledged
want "whether the relay has logged damage" "$(grep -c -m1 'is damaged' rs/log)" 1
exit $BAD
