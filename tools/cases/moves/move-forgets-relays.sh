#!/bin/bash
# After a move to a phone whose app lists other relays, its saves must still reach the guardians, or `sync` must not succeed.
source "$(dirname "$0")/moves.bash"
G="g1 g2 g3 g4 g5"; phone ann $G; found ann $G; k ann put note v1 >/dev/null; rounds 2 ann $G; wake ann
OTHER=()
for i in 2 3; do
  mkdir r$i; echo "listen = \"127.0.0.1:$(port)\"" > r$i/relay.toml
  OTHER+=(--relay "$("$K" relay --config r$i/relay.toml --contact)"); relay_up $i
done
[ -z "${CONTROL:-}" ] || OTHER=("${RELAYS[@]}")
k new init ann "${OTHER[@]}" >/dev/null; Q=$(k new move request) || exit 2
k ann move out "$(jq -r .request <<<"$Q")" --code "$(jq -r .code <<<"$Q")" --parcel parcel >/dev/null || { echo "ok   refused"; exit 0; }
k new move in parcel >/dev/null && hand_over ann new || exit 2
k new put note v2 >/dev/null || exit 2
rounds 4 new $G; "$K" --home new sync; synced=$?
[ $synced != 0 ] || want "after 4 rounds and a sync that exits with 0, the save is" "$(state new note)" acknowledged
exit $BAD
