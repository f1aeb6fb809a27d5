#!/bin/bash
# If the primary's Patroni and another site's etcd stand still, relays confirm nothing on the primary that has been replaced.
HERE=$(realpath "$(dirname "$0")"); source "$HERE/../../../known-issues/faults/json.bash"; source "$HERE/service.bash"
SITES=; service 1; serve
G=(g1 g2 g3 g4 g5); phone ann tablet "${G[@]}"; found ann "${G[@]}"; add_device ann tablet; rounds 4 ann "${G[@]}" tablet
k ann put note old >/dev/null; rounds 2 ann "${G[@]}" tablet; need "the tablet's note" "$(val tablet note)" old
below() { local p; for p in $(pgrep -P $1); do echo $p; below $p; done; }
server() { for p in $(below $SITES_PID); do [ "$(readlink /proc/$p/cwd)" = "$SITES/$1" ] && [[ $(readlink /proc/$p/exe) = */$2* ]] && { echo $p; return; }; done; }
is() { [ "$(curl -s -m 1 --noproxy '*' "http://$(jq -r .restapi.listen "$SITES/cell0-$1/patroni.yml")/$2" -o /dev/null -w '%{http_code}')" = 200 ]; }
await() { for _ in $(seq $1); do "${@:2}" && return; sleep 1; done; return 1; }
is a primary || exit 2; etcd=$(server etcd-c etcd); patroni=$(server cell0-a python); [ -n "$etcd" ] && [ -n "$patroni" ] || exit 2
# Copy b takes the lock only if a's lease ends before c's, and no write reaches c just as they compare their logs.
for try in 1 2 3 4 5 none; do [ $try != none ] || need "the lock" a b
  kill -STOP $patroni; sleep 6; [ -n "${CONTROL:-}" ] || kill -STOP $etcd
  await 40 eval 'is b leader || is c leader' && break
  kill -CONT $etcd $patroni; sleep 10; await 60 eval 'is a primary && is b quorum && is c quorum' || exit 2
done; sleep 5
k ann put note new >/dev/null; rounds 2 ann g1 g2 g3; was=$(state ann note); echo "     the new note is $was"; op status
# A relay that has run throughout notices the loss afterwards, and renews the whole cell.
[ -n "${STAYS:-}" ] || relay_stop 9
# Copy a may be promoted anew, if it has more than b.
is_replaced() { [ "$(admin 0 postgres "select pg_walfile_name(pg_current_wal_lsn()) > '00000002'" 2>/dev/null)" = t ]; }
kill -CONT $etcd $patroni; await 240 eval 'is_replaced && op status | grep -q "All partitions"'; need "a new primary" $? 0
[ -n "${STAYS:-}" ] || relay_up 9; sleep 5
code=$(syncs tablet); cut -c1-200 sync.out; note=$(val tablet note)
want "the tablet catches up without the acknowledged note" "$([ $was = acknowledged ] && [ $code = 0 ] && [ $note = old ] && echo yes || echo no)" no
want "times that the relay found a confirmed commit gone" "$(grep -c 'put back' rs/log)" 0
want "the new note" "$was" acknowledged; want "the tablet's sync and note" "$code $note" "0 new"
exit $BAD
