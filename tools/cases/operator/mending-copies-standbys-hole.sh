#!/bin/bash
# Mending one bad page loses no row that the primary and the other standby have, if the first standby's file has a page of zeros.
HERE=$(realpath "$(dirname "$0")"); source "$HERE/../../../known-issues/faults/json.bash"; source "$HERE/service.bash"
service 1; serve; G=(g1 g2 g3 g4 g5); phone ann "${G[@]}"; found ann "${G[@]}"
k ann put note hello >/dev/null; need "Ann's upload" "$(syncs ann)" 0; relay_stop 9
on() { PGPASSWORD=$(jq -r .postgresql.authentication.superuser.password "$SITES/cell0-a/patroni.yml") psql -qAtX "postgresql://postgres@$(copy_of 0 $1)/$DB" -c "$2"; }
P=$(op status | sed -n 's/^  \(.\): primary/\1/p'); S=$(op status | sed -n 's/^  \(.\): standby.*/\1/p' | head -1)
on $P "create extension pg_buffercache"; on $P "vacuum kinfold.heads"; on $P checkpoint; sleep 1; on $S checkpoint
path=$(on $P "select pg_relation_filepath('kinfold.heads')")
for s in $P $S; do on $s "select count(pg_buffercache_evict(bufferid)) from pg_buffercache where relfilenode = pg_relation_filenode('kinfold.heads')" >/dev/null; done
dd if=/dev/urandom of=$SITES/cell0-$P/data/$path bs=8192 count=1 conv=notrunc status=none
dd if="$([ -n "${CONTROL:-}" ] && echo /dev/urandom || echo /dev/zero)" of=$SITES/cell0-$S/data/$path bs=8192 count=1 conv=notrunc status=none
relay_up 9; for _ in 1 2 3; do for g in "${G[@]}"; do echo -n "$(syncs $g 4s) "; done; done; echo
want "Ann's sync" "$(syncs ann)" 0; want "her note after three wakes of each guardian" "$(state ann note)" acknowledged; grep -i damage rs/log | cut -c28-220 | head -5
exit $BAD
