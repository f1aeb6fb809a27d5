#!/bin/bash
# A save from between "remove" and its commit does not reach the stolen device through a relay that has missed both.
source "$(dirname "$(realpath "$0")")/../family.bash"
two_devices; relay_down 1
k a devices remove b >/dev/null || die remove; wake a
[ $CONTROL = 1 ] || put a password new                  # the trigger: the stolen device has this save's key
k1() { for h; do k "$h" sync --at-most 3s >/dev/null 2>&1; done; }
for _ in 1 2 3 4; do k1 g1 g2 g3; done; k1 a
[ "$(k a operations | jq -r '.operations[-1].state')" = "done" ] || die "the removal is not done"
[ $CONTROL = 0 ] || put a password new
relay_down 0; relay_up 1
"$K" --home "$D/b" --json serve >serving 2>/dev/null & B=$!
has_status() { k b status | jq -e "$1" >/dev/null; }
await test -s serving || die "the stolen device does not run"; sleep 5
k1 a; await has_status '.own.phase == "removed"' || die "the stolen device has heard nothing"; sleep 2; kill $B; wait $B
want "the password, on the stolen device" "$(val b password | grep -cx new)" 0
exit $BAD
