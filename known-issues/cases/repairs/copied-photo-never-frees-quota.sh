#!/bin/bash
# P51. A large value that a repair has saved again must stop counting against the quota once it is deleted, as any other does.
H=$(dirname "$(realpath "$0")"); source "$H/../../faults/json.bash"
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
source "$H/../../faults/days.bash"; DAY=0; k() { local h=$1; shift; on_day $DAY "$K" --home "$D/$h" --json --quiet "$@"; }
G="g1 g2 g3 g4 g5"; phone ann $G; found ann $G
filler ann scan; head -c 10000000 /dev/urandom | k ann put film >/dev/null || exit 2      # offline
[ -n "${CONTROL:-}" ] || rot ann scan
rounds 4 ann $G; wake ann; [ "$(state ann film)" = acknowledged ] || exit 2
show ann space; k ann delete film >/dev/null || exit 2; rounds 2 ann $G
for DAY in $(seq 0 15 300); do rounds 2 ann $G; done
show ann space
want "whole megabytes in use, 300 days after the delete" "$(($(k ann space | jq .used_bytes) / 1000000))" 0
exit $BAD
