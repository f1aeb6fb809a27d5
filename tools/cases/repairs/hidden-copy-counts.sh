#!/bin/bash
# P50, P51. A large value behind a damaged save, around a restore, must show once and count once.
H=$(dirname "$(realpath "$0")"); source "$H/../../../known-issues/faults/json.bash"
source "$H/../../../known-issues/faults/rot.bash"
G="g1 g2 g3 g4 g5"; phone ann $G; found ann $G
filler ann scan; head -c 3000000 /dev/urandom | k ann put note >/dev/null; rot ann scan; cp -a ann/data backup
wake ann $G; relay_down 1; wake ann; relay_down 0; relay_up 1                     # the copy reaches one relay, which is then down for a while
[ "$(state ann note)" = pending ] || exit 2
[ -n "${CONTROL:-}" ] || { rm -rf ann/data; cp -a backup ann/data; }
rounds 4 ann $G; relay_up 0; rounds 3 ann $G; wake ann
source "$H/../../../known-issues/faults/days.bash"; DAY=0; k() { local h=$1; shift; on_day $DAY "$K" --home "$D/$h" --json --quiet "$@"; }
for DAY in $(seq 0 15 300); do rounds 2 ann $G; done; show ann list --long; show ann space
want "whole megabytes in use for one value of 3 MB, after 300 days" "$(($(k ann space | jq .used_bytes) / 1000000))" 3
exit $BAD
