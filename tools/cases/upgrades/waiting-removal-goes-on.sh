#!/bin/bash
# A removal for which guardians of 0.9.0 await the home goes on once they upgrade, and new relays answer their warnings.
LATEST=$(realpath "$1"); source "$(dirname "$0")/../family.bash" "$(realpath "$2")"
new_relay 2; follow 0 1 2; sign 1 2; for i in 0 1 2; do relay_up $i; done
app 0; phone a b $G; rounds 2 a b $G; found a $G; add_device a b; rounds 4 a b $G
state() { for _ in 1 2 3 4 5; do for p in a g1 g2 g3; do k $p sync --at-most 2s >/dev/null 2>&1; done; done; k a operations | jq -r '.operations[-1].state'; }
relay_down 1; relay_down 2; k a devices remove b >/dev/null || die remove
[ "$(state)" = proposed ] || die "0.9.0 did not wait"
# The control upgrades the home in place of the phones.
if [ $CONTROL = 1 ]; then K=$LATEST relay_up 1; K=$LATEST relay_up 2; else export K=$LATEST; fi
want "the removal" "$(state)" "done"; exit $BAD
