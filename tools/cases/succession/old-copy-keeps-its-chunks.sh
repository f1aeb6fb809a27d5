#!/bin/bash
# The chunks of a copy that did not fit in a successor under 0.8.0 must be free, or reclaimable, after the upgrade.
export K
NEW=$(realpath "$1")
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/json.bash" "$KINFOLD_080"
G="g1 g2 g3 g4 g5"; phone a b $G
for h in a b; do printf '\n[limits]\njournal_bytes_max = 8388608\n' >>$h/phone.toml; done
found a $G; add_device a b; rounds 4 a b $G; wake a b
head -c 5M /dev/urandom >film
[ "${CONTROL:-}" = 1 ] || k b put two --file film >/dev/null || exit 2
k a put one --file film >/dev/null && k a succeed >/dev/null || exit 2
for g in $G; do enlist a $g; done; k a found >/dev/null || exit 2
rounds 3 a $G; add_device a b; rounds 5 a b $G
[ "$(k b status | jq -r .own.phase)" = active ] || exit 2
K=$NEW; rounds 2 a b $G
want "MiB that no compaction would free" "$(k a space | jq '(.used_bytes - .reclaimable_bytes) / 1048576 | round')" 5
exit $BAD
