#!/bin/bash
# A page of zeros in the primary's roll costs no mailbox a row, so backups work, at the latest after a switchover.
HERE=$(realpath "$(dirname "$0")"); source "$HERE/../../../known-issues/faults/json.bash"; source "$HERE/service.bash"
sql() { admin 0 $DB "$1"; }
zero() { local site; site=$(op status | sed -n "s/^  \(.\): primary/\1/p"); sql "create extension pg_buffercache"; sql "vacuum kinfold.$1"; sql checkpoint
  sql "select count(pg_buffercache_evict(bufferid)) from pg_buffercache where relfilenode = pg_relation_filenode('kinfold.$1')" >/dev/null
  [ -n "${CONTROL:-}" ] || dd if=/dev/zero of="$SITES/cell0-$site/data/$(sql "select pg_relation_filepath('kinfold.$1')")" bs=8192 count=1 conv=notrunc status=none || exit 2; }
service 1; serve; G=(g1 g2 g3 g4 g5); phone ann "${G[@]}"; found ann "${G[@]}"
use() { for i in $(seq $1); do head -c 3000 /dev/urandom >note; k ann put note$i --file note >/dev/null; wake ann g1 g2 g3; done; }
use 6; zero ${TABLE:-roll}; use 25; rounds 2 ann "${G[@]}"; want "Ann's last note" "$(state ann note25)" acknowledged
echo "     backup: $(op backup first.backup 2>&1)"; sleep 5; grep -E 'ERROR|WARN' rs/log | cut -c1-250 | tail -3
if [ -n "${SITES_PID:-}" ]; then # What the message and docs/service.md advise.
  patronictl -c "$SITES/cell0-b/patroni.yml" switchover cell0 --candidate cell0-b --force >/dev/null
  for _ in $(seq 40); do op status 2>&1 | grep -q 'All partitions' && break; sleep 1; done; sleep 5
  need "the new primary" "$(op status | grep -c 'b: primary')" 1; rounds 2 ann "${G[@]}"; fi
op backup second.backup; want "the backup's exit code" $? 0
exit $BAD
