#!/bin/sh
# Runs local_fleet.sh with 9 hosts, and each relay behind a link of its own that slows down once the
# storm begins. What a relay sends and receives shares that link, as it would share a processor.
# Usage: unshare -rnm tools/slow_relays.sh SCENARIO DIR RELAYS MBIT_S [MICROSECONDS_A_PACKET]
set -eu
scenario=$1 dir=$2 relays=$3 mbit_s=$4 packet_us=${5:-0}
[ "$(ip -o link | wc -l)" = 1 ] || { echo "run this under unshare -rnm" >&2; exit 2; }
each=$(seq 0 $((relays - 1)))
mount -t tmpfs none /run
mkdir -p "$dir"
ip link set lo up
ip link add name bridge0 up mtu 60000 type bridge
ip address add 10.0.1.1/16 dev bridge0
for relay in $each; do
    ip netns add "kinfold$relay"
    ip link add name "wire$relay" up mtu 60000 master bridge0 type veth \
        peer name eth0 mtu 60000 netns "kinfold$relay"
    ip -n "kinfold$relay" -batch - <<END
address add 10.0.0.$((relay + 1))/16 dev eth0
link set eth0 up
link set lo up
END
    echo "10.0.0.$((relay + 1)):7500"
done >"$dir/addresses"
seq -f 10.0.1.1:%g 7500 3 7524 >>"$dir/addresses"

"$(dirname "$0")/local_fleet.sh" "$scenario" "$dir" 9 "$relays" &
fleet=$!
trap 'kill $fleet 2>/dev/null || true' EXIT
until grep -qs storm "$dir/$relays.log"; do
    kill -0 $fleet
    sleep 0.2
done
# Ethernet adds 24 bytes to each packet.
packet_bytes=$((24 + packet_us * mbit_s / 8))
for relay in $each; do
    ip link add name "slow$relay" up mtu 60000 txqueuelen 1000 type ifb
    redirect="protocol ip u32 match u32 0 0 action mirred egress redirect dev slow$relay"
    tc -batch - <<END
qdisc add dev slow$relay root stab overhead $packet_bytes tbf rate ${mbit_s}mbit burst $((256000 + 16 * packet_bytes)) latency 500ms
qdisc add dev wire$relay clsact
filter add dev wire$relay ingress $redirect
filter add dev wire$relay egress $redirect
END
done
wait $fleet
awk '/slow/ { packets += $3 } END { print "packets from the storm on, at all relays:", packets }' /proc/net/dev
