#!/bin/bash
# An `export` that exits with 0 must have a photo under its old name or its new one, though it is renamed meanwhile.
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/json.bash"
G="g1 g2 g3 g4 g5"; CONTROL=${CONTROL:-0}
die() { echo "SET-UP FAILED: $*"; exit 2; }
phone a $G; found a $G
mkdir -p in/notes in/photos; head -c 200000 /dev/urandom > in/photos/IMG_1.jpg
python3 -c 'for i in range(6000): open(f"in/notes/{i:05}", "w").write(f"note {i}")'
k a import in >/dev/null || die import; rounds 2 a $G; wake a
[ "$(state a photos/IMG_1.jpg)" = acknowledged ] || die "the photo is not acknowledged"
"$K" --home a serve >/dev/null 2>&1 &
for _ in $(seq 500); do [ -S a/run/serve.sock ] && break; sleep 0.02; done
rename() { k a rename photos/IMG_1.jpg albums/beach.jpg >/dev/null || die rename; }
[ $CONTROL = 1 ] && rename
# The export is only held so that the rename surely falls within it. Any slow disk does the same.
for try in 1 2 3 4 5; do
  rm -rf out; "$K" --home a --json --quiet export out > report 2> errors & E=$!
  until [ -d out ] || ! kill -0 $E 2>/dev/null; do :; done; kill -STOP $E 2>/dev/null
  [ -d out/photos ] || break; kill -CONT $E; wait $E; [ $try = 5 ] && die "the export was too quick"
done
[ $CONTROL = 1 ] || rename                                                   # the trigger
kill -CONT $E; wait $E; code=$?
echo "     export exited with $code: $(cat report errors)"
[ $code = 0 ] || exit 0
want "the photo is in the export" "$(cmp -s in/photos/IMG_1.jpg out/photos/IMG_1.jpg || cmp -s in/photos/IMG_1.jpg out/albums/beach.jpg; echo $?)" 0
exit $BAD
