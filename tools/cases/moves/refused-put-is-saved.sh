#!/bin/bash
# A put that is refused because the phone has frozen for a move must leave nothing behind.
source "$(dirname "$0")/moves.bash"
G="g1 g2 g3 g4 g5"; phone ann new $G; found ann $G
"$K" --home ann serve >/dev/null 2>&1 & sleep 0.5
for w in 1 2 3; do
  ( n=0; while [ ! -e stop ]; do n=$((n+1)); out=$(k ann put k$w-$n v 2>&1) && echo k$w-$n >> saved || echo "k$w-$n [$?] $out" >> failed; done ) & W+=($!)
done
for n in $(seq 20); do sleep 0.1; [ -n "${CONTROL:-}" ] || { move_out ann new parcel$n && k ann move cancel >/dev/null || exit 2; }; done
touch stop failed; wait "${W[@]}"
k ann list | grep -oE 'k[0-9]+-[0-9]+' | sort -u > held
awk 'NR == FNR { held[$1]; next } $1 in held' held failed > ghosts; cut -d' ' -f2- ghosts | sort | uniq -c | cut -c1-250
want "confirmed saves that are missing" "$(grep -cvxFf held saved)" 0
want "refused saves that are there" "$(grep -c '\[4\]' ghosts)" 0
exit $BAD
