#!/bin/bash
# P50, P51. A large value that a repair made again twice, around a restore, shows once and must count once.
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
filler ann scan; head -c 3000000 /dev/urandom | k ann put note >/dev/null; rot ann scan; cp -a ann/data backup
wake ann $G; relay_down 1; wake ann; relay_down 0; relay_up 1                     # the copy reaches one relay, which is then down for a while
[ "$(state ann note)" = pending ] || exit 2
[ -n "${CONTROL:-}" ] || { rm -rf ann/data; cp -a backup ann/data; }
rounds 4 ann $G; relay_up 0; rounds 3 ann $G; wake ann
source "$H/../../faults/days.bash"; DAY=0; k() { local h=$1; shift; on_day $DAY "$K" --home "$D/$h" --json --quiet "$@"; }
for DAY in $(seq 0 15 300); do rounds 2 ann $G; done; show ann list --long; show ann space
want "whole megabytes in use for one value of 3 MB, after 300 days" "$(($(k ann space | jq .used_bytes) / 1000000))" 3
exit $BAD
