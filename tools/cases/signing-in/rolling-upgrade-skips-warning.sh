#!/usr/bin/env bash
# A look-up calls no removed device's key current, though guardians voted through a relay of 0.8.0 in a half-upgraded service.
HERE=$(realpath "$(dirname "$0")"); source "$HERE/../../../known-issues/faults/json.bash"; source "$HERE/../operator/service.bash"
k() { local h=$1 p=$K; shift; [ $h != g4 ] || p=$KINFOLD_080; "$p" --home "$D/$h" --json --quiet "$@"; }   # g4 has yet to upgrade
wake() { for h; do syncs $h 3s >/dev/null; done; }
# The service's address leads to a relay of that release from now on, as its load balancer may.
reach() { relay_stop 9; relay_up 9 "$1"; sleep 1; }
look() { k g5 keys $J $I "${RELAYS[@]}" 2>/dev/null | jq -r '"\(.keys | length) keys, current: \(.from_current_mailbox)"'; }
G="g1 g2 g3 g4 g5"; service 1; serve; sleep 1
k a init a "${RELAYS[@]}" --listen "127.0.0.1:$(port)" >/dev/null; phone b $G; found a $G; add_device a b; rounds 4 a b $G
read -r J I < <(k a status | jq -r '.own | "\(.journal) \(.identity)"'); need "at first" "$(look)" "2 keys, current: true"
if [ -n "${CONTROL:-}" ]; then reach "$K"; else reach "$KINFOLD_080"; fi
rm -rf g1/data g2/data; wake g1 g2   # only their vaults remember that they have vouched
k a devices remove b >/dev/null; wake a g4 g1 g2 g4 g1 g2 a
# The last vote goes from phone to phone, while the service is out of their reach. Then all its relays are new.
relay_stop 9; "$K" --home a serve >/dev/null 2>&1 & A=$!; sleep 1
for _ in 1 2 3 4; do [ "$(k a status | jq .own.epoch)" = 2 ] || syncs g4 10s >/dev/null; done; kill $A; wait $A
devices() { k a status | jq '[.own.members[] | select(.role == "device")] | length'; }
[ -z "${CONTROL:-}" ] || need "Ann's devices" "$(devices)" 1
relay_up 9; sleep 1; FOUND="$(devices) devices, $(look)"; echo "     the look-up: $FOUND"
want "the removed key passes for current" "$([ "$FOUND" = "1 devices, 2 keys, current: true" ] && echo yes || echo no)" no
rounds 3 $G a; want "Ann's devices in the end" "$(devices)" 1
exit $BAD
