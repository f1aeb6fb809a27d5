#!/usr/bin/env bash
# Two devices that hold the same facts must show the same values, also if a cancelled addition of a tablet of 0.9.0 wins after all.
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/json.bash"
k() { local h=$1 p=$K; shift; [ "$h" != tablet ] || p=$KINFOLD_090; "$p" --home "$D/$h" --json --quiet "$@"; }
keys() { k "$1" list --settled 2>/dev/null | jq -c '[.keys[].key]'; }
G=(bob cy di ed flo); phone ann tablet "${G[@]}"; found ann "${G[@]}"
head -c 200000 /dev/urandom > photo
k ann put photo --file photo >/dev/null || exit 2; rounds 2 ann "${G[@]}"

add_device ann tablet; wake ann
[ "${CONTROL:-}" = 1 ] || k ann operations cancel "$(k ann operations | jq '.operations[-1].operation')" >/dev/null || exit 2
k ann delete photo >/dev/null || exit 2
rounds 4 ann "${G[@]}" tablet
[ "$(keys ann)" = '[]' ] || exit 2
# It is as right if the tablet gets no seat, or reads nothing.
shown=$(keys tablet); want "the tablet's settled keys" "${shown:-[]}" '[]'
exit $BAD
