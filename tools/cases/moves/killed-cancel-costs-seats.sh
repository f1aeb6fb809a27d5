#!/bin/bash
# A new phone that is killed in `move cancel` was not put back from a copy, and must still get the seats from the parcel.
source "$(dirname "$0")/moves.bash"
G="g1 g2 g3 g4 g5"; phone ann new0 $G; found ann $G; k ann put note "only here" >/dev/null
old=ann
# The phone moves on and on, and each `move cancel` is killed one sync later than the last.
for n in $(seq 30); do
  new=new$n; phone $new; move_out $old $new parcel$n && receipt=$(k $new move in parcel$n | jq -er .receipt) || exit 2
  key=$(k $old move finish "$receipt" | jq -er .key) || exit 2
  kill_at=$n; [ -z "${CONTROL:-}" ] || kill_at=9999
  { strace -f -o trace -e trace=fdatasync -e inject=fdatasync:signal=KILL:when=$kill_at "$K" --home "$D/$new" -q move cancel; } >/dev/null 2>&1; code=$?
  k $new move cancel >/dev/null && k $new move in parcel$n >/dev/null || exit 2
  lost=$(k $new move unlock "$key" | jq '.seats_lost | length'); old=$new
  [ "$lost" = 0 ] || { want "killed at sync $n: seats lost" "$lost" 0; break; }
  [ $code != 0 ] || break
done
rounds 2 $new $G; wake $new
want "the phase" "$(k $new status | jq -r .own.phase)" active
want "the pending save" "$(state $new note)" acknowledged
exit $BAD
