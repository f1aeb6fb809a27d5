#!/bin/sh
# Runs local_fleet.sh with 9 hosts and one cell. Once the storm begins, each of the cell's three
# relays sends no more than MBIT_S from its own address.
# Usage, as root: unshare -n tools/slow_twins.sh SCENARIO DIR MBIT_S
set -eu
scenario=$1 dir=$2 mbit_s=$3
[ "$(ip -o link | wc -l)" = 1 ] || { echo "run this under unshare -n" >&2; exit 2; }
mkdir -p "$dir"
ip link set lo up txqueuelen 1000
for index in $(seq 0 12); do echo "127.0.1.$((index + 1)):$((7500 + 10 * index))"; done >"$dir/addresses"

"$(dirname "$0")/local_fleet.sh" "$scenario" "$dir" 9 3 7500 1 &
trap 'kill $! 2>/dev/null || true' EXIT
while kill -0 $! && ! grep -qs storm "$dir/12.log"; do sleep 0.2; done
tc qdisc add dev lo root handle 1: htb
for relay in 2 3 4; do
    tc class add dev lo parent 1: classid "1:$relay" htb rate "${mbit_s}mbit" burst 512k cburst 512k quantum 65536
    tc filter add dev lo parent 1: protocol ip u32 match ip src "127.0.1.$relay" flowid "1:$relay"
done
wait $!
tc -s class show dev lo | awk '/^class/ { relay = $3 } /Sent/ { print "relay", substr(relay, 3) - 2, "sent", int($2 / 1e6), "MB" }'
