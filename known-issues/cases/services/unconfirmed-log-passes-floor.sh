#!/bin/bash
# A deposed primary and a standby's old disk wait for the third copy, if etcd has heard of an upload that both lack.
H=$(realpath "$(dirname "$0")"); source "$H/../../faults/json.bash"; source "$H/../../../tools/cases/operator/service.bash"
SITES=; service 1; serve
await() { local end=$((SECONDS + $1)); until "${@:2}"; do [ $SECONDS -lt $end ] || return 1; sleep 0.5; done; }
site() { "$K" fleet site "$SITES" $1 $2 >/dev/null || exit 2; }; is_served() { op status 2>&1 | grep -q 'All partitions'; }
lsn() { admin 0 postgres "select pg_current_wal_flush_lsn() - '0/0'"; }
G=(g1 g2 g3 g4 g5); U=(u1 u2 u3); phone ann tablet "${U[@]}" "${G[@]}"; found ann "${G[@]}"; add_device ann tablet; rounds 4 ann "${G[@]}" tablet
k ann put note old >/dev/null; rounds 2 ann "${G[@]}" tablet; need "the tablet's note" "$(val tablet note)" old
head -c 12000000 /dev/urandom >film; for u in "${U[@]}"; do found $u "${G[@]}"; k $u put film --file film >/dev/null; done
need "the primary" "$(op status | grep -c 'a: primary')" 1
for s in b c; do data=$SITES/cell0-$s/data; pid=$(head -1 "$data/postmaster.pid"); need "the server's folder" "$(readlink /proc/$pid/cwd)" "$data"
  kill -STOP $pid; all=$(pgrep -P $pid); kill -STOP $all; cp -a "$data" snapshot-$s; kill -CONT $all $pid; done; sleep 3
# Site a is cut off amid uploads, so it has log that was never confirmed. Then it dies.
senders=$(admin 0 postgres "select pid from pg_stat_replication")
for p in $senders; do need "the sender's folder" "$(readlink /proc/$p/cwd)" "$SITES/cell0-a/data"; done
if [ -z "${CONTROL:-}" ]; then
  start=$(lsn); for u in "${U[@]}"; do { sleep 1; k $u sync --at-most 4s; } >/dev/null 2>&1 & done
  admin 0 postgres "set statement_timeout = '10s'; do 'begin while pg_current_wal_insert_lsn() - ''0/0'' < $start + 300000 loop perform pg_sleep(0.001); end loop; end'"
fi
kill -STOP $senders; sleep 3; END=$(lsn); site 0 down
await 60 is_served || { op status; exit 2; }
new=$(op status | sed -n 's/^  \(.\): primary.*/\1/p'); [ $new = b ] && { old=c; O=2; N=1; } || { old=b; O=1; N=2; }
sleep 1; k ann put note new >/dev/null; rounds 2 ann g1 g2 g3; need "the later save" "$(state ann note)" acknowledged
sleep 6; echo "     a's log ends at $END, and that of the new primary $new at $(lsn)"
# Three reports later, all sites stop. The standby returns with its old disk, and a with its own.
relay_down 9; site $N down; site $O down; rm -rf "$SITES/cell0-$old/data"; mv snapshot-$old "$SITES/cell0-$old/data"; site 0 up; site $O up
await 50 is_served && { echo "     served without $new"; op status | cut -c1-100; }
site $N up; await 150 is_served || { op status; exit 2; }; sleep 8
grep -H 'running pg_rewind from\|promoted self\|not promoted\|Every copy' "$SITES"/cell0-?/log | sed "s|$SITES/||" | cut -c1-170
relay_up 9; sleep 2; code=$(syncs tablet); want "the tablet's sync and note" "$code $(val tablet note)" "0 new"
exit $BAD
