#!/bin/bash
# P17, P116. Once the save that damage hit is back and acknowledged, and the rest are saved again, none must be reported as lost.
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
G="g1 g2 g3 g4 g5"; phone ann $G; found ann $G
filler ann scan; [ -z "${CONTROL:-}" ] || k ann put note text >/dev/null
relay_down 1; wake ann; relay_down 0; relay_up 1                                  # one relay has the scan, and is down for a while
[ -n "${CONTROL:-}" ] || k ann put note text >/dev/null
rot ann scan; rounds 4 ann $G; wake ann
[ "$(state ann scan) $(state ann note)" = "not_found acknowledged" ] || exit 2
relay_up 0; rounds 3 ann $G; wake ann
[ "$(state ann scan) $(state ann note)" = "acknowledged acknowledged" ] || exit 2
show ann wait --timeout 5s; "$K" --home ann status | grep -i lost
want "lost facts" "$(k ann status | jq .own.lost_facts)" 0
exit $BAD
