#!/bin/bash
# Small pending saves must survive one flipped bit, also if the app was killed at some earlier time. Needs strace.
source "$(dirname "$0")/../../../known-issues/faults/json.bash"
G="g1 g2 g3 g4 g5"; phone ann $G; found ann $G
mkdir notes; for i in $(seq 300); do head -c 900 /dev/urandom > notes/n$i; done
k ann import notes >/dev/null || exit 2
head -c 2M /dev/urandom > photo
# The photo's save is killed as its checkpoint syncs the header.
KILL=(-e inject=fdatasync:signal=KILL:when=2); [ -z "${CONTROL:-}" ] || KILL=()
(strace -f -o /dev/null -P "$D/ann/data/store-tree" -e trace=fdatasync "${KILL[@]}" "$K" --home "$D/ann" put photo --file photo; exit $?) >/dev/null 2>&1
echo "     the photo's save ended with $?"
# The phone is then used, and closed cleanly, several times.
for i in 1 2 3; do k ann put late$i text >/dev/null && k ann get n1 >/dev/null || exit 2; done
python3 - ann/data/store-tree <<'P' || exit 2
import sys
with open(sys.argv[1], "r+b") as tree:
    header = iter(tree.read(4096)[12:])
    def number():
        value = 0
        for shift in range(0, 70, 7):
            byte = next(header); value |= (byte & 127) << shift
            if byte < 128: return value
    # The serial, the edition, a tag, and then the root's checksum, length and extents.
    number(), number(), number(), [next(header) for _ in range(8)], number(), number()
    tree.seek(at := number() * 4096 + 20); byte = tree.read(1)[0]
    tree.seek(at); tree.write(bytes([byte ^ 1]))
P
show ann scrub; rounds 4 ann $G; k ann orphans --keep >/dev/null 2>&1; rounds 2 ann $G; wake ann
echo "     $(k ann status | jq -c '.own | {phase, pending_facts, lost_facts, orphaned_saves}')"
want "small saves that are left" "$(k ann list | jq '[.keys[] | select(.key != "photo")] | length')" 303
exit $BAD
