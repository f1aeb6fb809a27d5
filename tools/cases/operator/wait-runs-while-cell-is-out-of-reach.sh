#!/bin/bash
# A recovery's wait stands still while the service's relays cannot use the cell, and the owner hears only busy.
HERE=$(realpath "$(dirname "$0")"); source "$HERE/../../../known-issues/faults/json.bash"; source "$HERE/service.bash"
service 1; serve; G=(g1 g2 g3 g4 g5); phone ann thief "${G[@]}"
k ann create >/dev/null; for g in "${G[@]}"; do enlist ann $g; done; k ann found --recovery-wait 30s >/dev/null || exit 2; rounds 3 ann "${G[@]}"
r=$(ask thief g1 ann); wake thief g1 g2 g3; yes_to "$r" g1 g2 g3; rounds 2 g1 g2 g3
# The database turns relays away, and goes on running. The control stops the relay instead, for as long.
if [ -n "${CONTROL:-}" ]; then relay_stop 9; else admin 0 postgres "alter database $DB connection limit 0"
  admin 0 postgres "select pg_terminate_backend(pid) from pg_stat_activity where datname = '$DB'" >/dev/null; fi
[ -z "${CONTROL:-}" ] && for s in a b c; do PGPASSWORD=$(jq -r .postgresql.authentication.superuser.password "$SITES/cell0-a/patroni.yml") psql -qAtX \
  "postgresql://postgres@$(copy_of 0 $s)/postgres" -c "select pg_terminate_backend(pid) from pg_stat_activity where datname = '$DB'" >/dev/null; done
end=$((SECONDS + 35)); sleep 2; while [ $SECONDS -lt $end ]; do need "Ann's sync amid the outage" "$(syncs ann 3s)" 5; sleep 2; done
need "requests that Ann has seen" "$(k ann requests | grep -c "$(jq -r .code <<<"$r")")" 0
if [ -n "${CONTROL:-}" ]; then relay_up 9; else admin 0 postgres "alter database $DB connection limit -1"; fi; sleep 4
grep 'the cell is out of reach' rs/log | tail -1 | cut -c1-220
began=$SECONDS; for _ in 1 2 3 4 5; do for h in g1 g2 g3 thief; do syncs $h 1s >/dev/null; done; done; [ $((SECONDS - began)) -lt 22 ] || exit 2
syncs ann 3s >/dev/null; want "Ann's epoch, after $((SECONDS - began)) s in which she could have seen the request" "$(k ann status | jq .own.epoch)" 0
exit $BAD
