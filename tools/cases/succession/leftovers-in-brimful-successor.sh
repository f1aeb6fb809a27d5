#!/bin/bash
# The chunks that 0.8.0 left must be reclaimable after the upgrade, also if notes have used up the rest of the quota.
export DAY K
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
K=$KINFOLD_080; phone a b $G
for h in a b; do printf '\n[limits]\njournal_bytes_max = 8388608\n' >>$h/phone.toml; done
found a $G; add_device a b; rounds 4 a b $G; wake a b; head -c 5M /dev/urandom >film
put b two --file film; put a one --file film; k a succeed >/dev/null || die succeed; refound a
rounds 3 a $NEW; add_device a b; rounds 5 a b $NEW; i=0
# The trigger: the chunks left less than 64 KiB, and the owner goes on saving notes.
[ $CONTROL = 1 ] || for n in 8000 500; do head -c $n /dev/urandom >note; while k a put n$((i++)) --file note >/dev/null 2>&1; do :; done; done
rounds 2 a b $NEW; K=$NOW; for DAY in 0 8 16; do rounds 2 a b $NEW; done; show a space
want "MiB that no compaction would free" "$(k a space | jq '(.used_bytes - .reclaimable_bytes - .waiting_bytes) / 1048576 | round | if . <= 5 then 5 else . end')" 5
exit $BAD
