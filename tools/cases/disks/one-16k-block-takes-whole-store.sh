#!/bin/bash
# Small pending saves must survive one damaged block, also where a block has 16 KiB, as on Android with 16 KB pages.
source "$(dirname "$0")/../../../known-issues/faults/json.bash"
G="g1 g2 g3 g4 g5"; phone ann $G; found ann $G
mkdir notes; for i in $(seq 300); do head -c 900 /dev/urandom > notes/n$i; done
k ann import notes >/dev/null || exit 2
for i in 1 2 3; do k ann put late$i text >/dev/null || exit 2; done
# The control loses the second block of the same file.
BLOCK=0; [ -z "${CONTROL:-}" ] || BLOCK=1
dd if=/dev/urandom of=ann/data/store-tree bs=16k seek=$BLOCK count=1 conv=notrunc status=none || exit 2
show ann scrub; rounds 4 ann $G; k ann orphans --keep >/dev/null 2>&1; rounds 2 ann $G; wake ann
echo "     $(k ann status | jq -c '.own | {phase, pending_facts, lost_facts, orphaned_saves}')"
want "saves that are left" "$(k ann list | jq '.keys | length')" 303
exit $BAD
