#!/bin/bash
# P50, P51. A large value that was pending at the upgrade must count once against the quota after a repair has saved it again.
# The second argument is the program of 0.6.0 or 0.5.0.
NEW=$(realpath "$1"); OLD=$(realpath "$2")
H=$(dirname "$(realpath "$0")"); source "$H/../../faults/json.bash" "$OLD"
# Saves a filler value, and notes some of its stored bytes. `rot` flips one bit in those, wherever they are by then.
filler() { cp "$1/data/store-tree" before; head -c 64000 /dev/urandom > scan; k "$1" put "$2" --file scan >/dev/null || exit 2; python3 - "$@" <<'P' || exit 2
import sys
before, now = open("before", "rb").read(), open(sys.argv[1] + "/data/store-tree", "rb").read()
new = [b for b in (now[i:i + 4096] for i in range(8192, len(now), 4096)) if b.count(0) < 60 and b[2000:2016] not in before]
open(sys.argv[2] + ".mark", "wb").write(new[len(new) // 2][2000:2016])
P
}
rot() { python3 - "$@" <<'P' || exit 2
import re, sys
f = open(sys.argv[1] + "/data/store-tree", "r+b"); now = f.read()
hits = [it.start() for it in re.finditer(re.escape(open(sys.argv[2] + ".mark", "rb").read()), now)]
for at in hits: f.seek(at); f.write(bytes([now[at] ^ 1]))
sys.exit(not hits)
P
[ "$(k "$1" scrub | jq .damage)" != null ] || exit 2; }
G="g1 g2 g3 g4 g5"; phone ann $G; found ann $G
relay_down 0; relay_down 1; [ -z "${CONTROL:-}" ] || K=$NEW
filler ann scan; head -c 5000000 /dev/urandom | k ann put film >/dev/null || exit 2       # offline
K=$NEW; relay_up 0; relay_up 1; rot ann scan
rounds 4 ann $G; wake ann; [ "$(state ann film)" = acknowledged ] || exit 2
want "whole megabytes in use" "$(($(k ann space | jq .used_bytes) / 1000000))" 5
exit $BAD
