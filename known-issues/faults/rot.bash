# Damages one save in a data folder. Source it after json.bash.
#   filler PHONE KEY    saves a value, and notes a piece of it as it is stored
#   rot PHONE KEY       flips a bit in that piece, and has `scrub` find it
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
