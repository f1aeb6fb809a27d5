#!/bin/bash
# Guardians who have resigned still vote and acknowledge, so `health` must not say that the quorum is gone and no save or change completes.
source "$(dirname "$(realpath "$0")")/space.bash"
G="g1 g2 g3 g4 g5"; phone ann $G; found ann $G
for g in g1 g2 $([ -n "${CONTROL:-}" ] || echo g3); do k $g resign ann >/dev/null || exit 2; done; rounds 2 $G ann
k ann put note hello >/dev/null; rounds 2 ann $G; wake ann; [ "$(state ann note)" = acknowledged ] || exit 2
on_day 0 "$K" --home "$D/ann" health 2>&1 | tee said; k ann health | jq -c '{recoverable, margin}'
want "lines that say that no save or change completes" "$(grep -c 'quorum seems gone' said)" 0
exit $BAD
