#!/bin/sh
# Runs a scenario on a service whose cells each have one core for all three relays, so that the cells
# fill before this machine does. The S3 server and 18 hosts share the cores from the fifth on.
# Usage: pinned_cells.sh SCENARIO DIR CELLS
set -eu
scenario=$1 dir=$2 cells=$3
others=4-$(($(nproc) - 1))

mkdir -p "$dir"
{
    echo "$others"
    for relay in $(seq 0 $((3 * cells - 1))); do echo $((relay / 3)); done
    for _ in $(seq 18); do echo "$others"; done
} >"$dir/cores"
exec "$(dirname "$0")/local_fleet.sh" "$scenario" "$dir" 18 $((3 * cells)) "${FIRST_PORT:-7500}" "$cells"
