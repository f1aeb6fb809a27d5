#!/bin/sh
# Runs a scenario of `kinfold fleet machine` on this machine, and checks it.
# Usage: local_fleet.sh SCENARIO DIR [HOSTS [RELAYS [FIRST_PORT [CELLS]]]]
# If DIR/cores exists, each of its lines names the cores of one process, as `taskset -c` takes them.
set -eu
scenario=$1 dir=$2 hosts=${3:-9} relays=${4:-3} port=${5:-7500} cells=${6:-}
kinfold=${KINFOLD:-kinfold}
last=$((hosts + relays - 1))
[ -z "$cells" ] || last=$((last + 1))

mkdir -p "$dir"
[ -e "$dir/addresses" ] ||
    for index in $(seq 0 $last); do echo "127.0.0.1:$((port + 10 * index))"; done >"$dir/addresses"
pids=
trap 'kill $pids 2>/dev/null' INT TERM
for index in $(seq 0 $last); do
    listen=$(sed -n "$((index + 1))s/:.*//p" "$dir/addresses") enter=
    [ ! -e "/run/netns/kinfold$index" ] || enter="ip netns exec kinfold$index"
    [ ! -e "$dir/cores" ] || enter="$enter taskset -c $(sed -n "$((index + 1))p" "$dir/cores")"
    $enter "$kinfold" fleet machine "$scenario" --addresses "$dir/addresses" --index "$index" \
        --listen "$listen" --relays "$relays" --data "$dir/data/$index" --out "$dir/out/$index" \
        ${cells:+--cells "$cells" --key-file "$dir/fleet.key"} 2>"$dir/$index.log" &
    pids="$pids $!"
done
echo "$pids" >"$dir/pids"

# Machines wait for each other without end. So all are stopped some seconds after a server has given
# up, or after the last host has. A machine that is killed is a fault which the run may survive.
status=0 running=$pids servers=$(echo $pids | cut -d' ' -f "-$((last + 1 > hosts ? last + 1 - hosts : 1))")
failure='' patience=10
while [ -n "$running" ]; do
    sleep 1
    left='' hosts_left=0
    for pid in $running; do
        case " $servers " in *" $pid "*) role=server ;; *) role=host ;; esac
        if kill -0 "$pid" 2>/dev/null; then
            left="$left $pid"
            [ $role = server ] || hosts_left=$((hosts_left + 1))
        else
            wait "$pid" && code=0 || code=$? status=1
            [ $role = host ] || [ "$code" = 0 ] || [ "$code" -gt 128 ] || failure="A server"
        fi
    done
    running=$left
    [ $status = 0 ] || [ $hosts_left != 0 ] || failure=${failure:-A machine}
    if [ -n "$failure" ] && [ -n "$running" ] && [ $((patience -= 1)) = 0 ]; then
        echo "$failure has failed, so the fleet stops. The ends of its logs:" >&2
        tail -n 3 "$dir"/*.log >&2
        kill $running 2>/dev/null || true
        wait
        exit 1
    fi
done

"$kinfold" fleet report "$dir/out" --html "$dir/report.html" --samples "$dir/samples"
for script in "$dir"/samples/*.script.jsonl; do
    python3 "$(dirname "$0")/check_history.py" "$script" "${script%.script.jsonl}.history.jsonl" \
        --slack 0.1 || status=1
done
exit $status
