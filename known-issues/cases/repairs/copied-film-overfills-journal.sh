#!/bin/bash
# P18, P50. A sound large value that fitted the quota must still be acknowledged after a repair has saved it again, and the journal must take further saves.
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
G="g1 g2 g3 g4 g5"; phone ann $G; for h in ann $G; do printf '\n[limits]\njournal_bytes_max = 12000000\n' >> $h/phone.toml; done   # only for speed
found ann $G; head -c 5000000 /dev/urandom | k ann put album >/dev/null || exit 2; rounds 2 ann $G
filler ann scan; head -c 5000000 /dev/urandom | k ann put film >/dev/null || exit 2       # offline
[ -n "${CONTROL:-}" ] || rot ann scan
rounds 6 ann $G; wake ann; show ann space
want "the film" "$(state ann film)" acknowledged
k ann put note text >/dev/null 2>&1; want "the exit code of a small save" $? 0
exit $BAD
