#!/bin/bash
# After `import` has succeeded, no earlier save of the same device replaces an imported file.
source "$(dirname "$0")/../family.bash"
phone a $G; found a $G
mkdir folder; head -c 200000 /dev/urandom > folder/photo; head -c 200000 /dev/urandom > spoiled
k a import folder >/dev/null || die import; wake a $G a
cp -a a/data backup
put a photo --file spoiled; wake a
[ "$CONTROL" = 1 ] || { rm -r a/data; cp -a backup a/data; }
"$K" --home a serve --metered >/dev/null 2>&1 & SERVE=$!
for _ in $(seq 100); do [ "$(k a status | jq -r '.serving and .own.phase == "active"')" = true ] && break; sleep 0.2; done
# The user puts the good photo back.
out=$(k a import folder) || { echo "ok   the import says that it cannot tell"; exit 0; }
echo "     import: $out"
kill $SERVE; wait $SERVE
rounds 3 a $G; wake a
want "the photo" "$(val a photo | cmp -s - folder/photo && echo imported || echo spoiled)" imported
exit $BAD
