#!/bin/bash
# A page of zeros among the primary's bans lifts none: both standbys, the relay and its file have them.
HERE=$(realpath "$(dirname "$0")"); source "$HERE/../../../known-issues/faults/json.bash"; source "$HERE/service.bash"
sql() { admin 0 $DB "$1"; }
zero() { local site; site=$(op status | sed -n "s/^  \(.\): primary/\1/p"); sql "create extension pg_buffercache"; sql "vacuum kinfold.$1"; sql checkpoint
  sql "select count(pg_buffercache_evict(bufferid)) from pg_buffercache where relfilenode = pg_relation_filenode('kinfold.$1')" >/dev/null
  [ -n "${CONTROL:-}" ] || dd if=/dev/zero of="$SITES/cell0-$site/data/$(sql "select pg_relation_filepath('kinfold.$1')")" bs=8192 count=1 conv=notrunc status=none || exit 2; }
service 1; serve; G=(g1 g2 g3 g4 g5); phone ann bob "${G[@]}"; found ann "${G[@]}"; found bob "${G[@]}"
ban() { "$K" ban "$(k $1 pass | jq -r .journal)" --config rs/relay.toml --quiet; sleep 4; }
ban ann; need "a banned sync" "$(syncs ann 3s)" 4; zero banned; sleep 10; ban bob; sleep 4
for h in ann "${G[@]}"; do syncs $h 2s >/dev/null; done; grep mending rs/log | cut -c1-200; want "Ann's sync" "$(syncs ann 3s)" 4
want "bans in the relay's copy" "$(grep -c . rs/service.key.banned.service)" 2
exit $BAD
