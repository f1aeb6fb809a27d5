#!/bin/bash
# A ban that `ban --lift` has lifted stays lifted, also after a move was killed, and the journal's confirmed uploads stay.
HERE=$(realpath "$(dirname "$0")")
source "$(dirname "$0")/../../../known-issues/faults/json.bash"; source "$HERE/service.bash"
service 2; serve
G=(g1 g2 g3 g4 g5); phone ann "${G[@]}"; found ann "${G[@]}"; J=$(k ann pass | jq -r .journal); P=$((16#${J:0:4} / 64))
ms=60; try=0; from=$((P / 512)); to=$((1 - from)); ban() { "$K" ban "$@" --config rs/relay.toml --quiet; }
ban $J || exit 2
# Kill the move once it has made its first copy, and before it has closed the partition. The queries only read.
for try in $(seq 400); do [ -z "${CONTROL:-}" ] || break
  timeout -s KILL "0.$(printf %03d $ms)" "$K" service move $P --to cell$to --config rs/relay.toml >/dev/null 2>&1
  sleep 0.1; rows=$(admin $to $DB "select count(*) from kinfold.banned"); old=$(admin $from $DB "select state from kinfold.partitions where number = $P")
  [ "$rows $old" != "1 open" ] || break
  if [ "$old" = open ]; then ms=$((ms + 1 + RANDOM % 6)); else ms=$((ms - 1 - RANDOM % 6)); fi
  op move $P --to cell$from >/dev/null 2>&1; [ $try != 400 ] || exit 2
done 2>/dev/null
echo "     after $try tries: $(op status | grep -i 'served\|leaving')"
ban $J --lift || exit 2; sleep 3; rounds 2 ann "${G[@]}"
k ann put note hello >/dev/null; want "sync after the lift" "$(syncs ann)" 0
# Any later restart of a relay will do.
relay_stop 9; relay_up 9; sleep 3
want "mailboxes" "$(op status --json | jq '[.cells[].mailboxes] | add')" 1
want "sync" "$(syncs ann)" 0; tail -1 sync.out | cut -c1-200
[ $BAD = 0 ] || { ban $J --lift; sleep 3; echo "     sync after a second lift: $(syncs ann)"; }
exit $BAD
