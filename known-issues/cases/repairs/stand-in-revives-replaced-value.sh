#!/bin/bash
# P18, P22. A value that a sound, parked edit had replaced must stay replaced, also if a later save stands in for that edit.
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
G="g1 g2 g3 g4 g5"; phone ann tab $G; found ann $G; add_device ann tab; rounds 4 ann tab $G
filler ann scan; k ann put pin first >/dev/null; wake ann tab                     # no guardian wakes
[ "$(val tab pin)" = first ] || exit 2; k tab put pin second >/dev/null
rot ann scan; rot tab scan; wipe_relays; wake tab tab
[ -n "${CONTROL:-}" ] || k tab put pin third >/dev/null || exit 2
rounds 6 ann tab $G; wake ann tab; "$K" --home tab list --long
want "values of the pin" "$(k tab get pin | jq .values)" 1
exit $BAD
