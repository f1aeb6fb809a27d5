#!/bin/bash
# After a page of zeros in the primary's table `partitions`, its journals are served again, at the latest after `service init`.
H=$(realpath "$(dirname "$0")"); source "$H/../../faults/json.bash"; source "$H/../../../tools/cases/operator/service.bash"
service 1; serve; G=(g1 g2 g3 g4 g5); phone ann "${G[@]}"; found ann "${G[@]}"
sql() { admin 0 $DB "$1"; }; k ann put note one >/dev/null; need "the upload" "$(syncs ann)" 0
site=$(op status | sed -n "s/^  \(.\): primary/\1/p"); sql "create extension pg_buffercache"; sql "vacuum kinfold.partitions"; sql checkpoint
page=$(sql "select (ctid::text::point)[0] from kinfold.partitions where number = (select kinfold.partition_of(name) from kinfold.heads)")
file=$(sql "select pg_relation_filepath('kinfold.partitions'), count(pg_buffercache_evict(bufferid)) from pg_buffercache where relfilenode = pg_relation_filenode('kinfold.partitions')")
[ -n "${CONTROL:-}" ] || dd if=/dev/zero of="$SITES/cell0-$site/data/${file%|*}" bs=8192 seek=$page count=1 conv=notrunc status=none || exit 2
sleep 3; echo "     Ann's sync: $(syncs ann 5s)"; sleep 5; op status >status 2>&1; cut -c1-250 status; grep ERROR rs/log | cut -c1-250 | head -3
if grep -q 'not served' status; then op init; fi; sleep 2
want "mailboxes in the cell" "$(sql "select count(*) from kinfold.heads")" 1; want "a guardian's sync" "$(syncs g1 5s)" 0; op status | head -1
exit $BAD
