#!/bin/sh
# Runs local_fleet.sh with 8 hosts and 3 relays, and slows each relay's link once the storm begins.
# It needs a network of its own: unshare -rn tools/slow_relays.sh SCENARIO DIR MBIT_S
set -eu
scenario=$1 dir=$2 rate=$3
[ "$(ip -o link | wc -l)" = 1 ] || { echo "run this under unshare -rn" >&2; exit 2; }
ip link set lo up
"$(dirname "$0")/local_fleet.sh" "$scenario" "$dir" 8 3 &
fleet=$!
until grep -qs storm "$dir/3.log"; do
    kill -0 $fleet
    sleep 0.2
done
tc qdisc add dev lo root handle 1: htb
for relay in 1 2 3; do
    port=$(sed -n "${relay}s/.*://p" "$dir/addresses")
    tc class add dev lo parent 1: classid 1:$relay htb rate "${rate}mbit" burst 256k quantum 64000
    tc qdisc add dev lo parent 1:$relay bfifo limit 4m
    tc filter add dev lo parent 1: protocol ip u32 match ip sport "$port" 0xffff flowid 1:$relay
done
wait $fleet
