#!/bin/bash
# With both copies of one pending save damaged, the saves behind it are listed, kept and acknowledged in 64 MiB.
H=$(dirname "$(realpath "$0")"); source "$H/../../../known-issues/faults/json.bash"
source "$H/../../../known-issues/faults/rot.bash"
SAVES=${SAVES:-200000}; G="g1 g2 g3"; phone ann $G g4 g5; found ann $G g4 g5
filler ann scan
for part in $(seq 0 20000 $((SAVES - 1))); do
  python3 -c 'import os, sys
os.makedirs("notes", exist_ok=True)
for i in range(20000): open(f"notes/{i}", "w").write("v" * 50)'
  k ann import notes --context "part-$part" >/dev/null || exit 2
done
k() { local h=$1; shift; (ulimit -d 65536; exec "$K" --home "$D/$h" --json --quiet "$@"); }
[ -n "${CONTROL:-}" ] || rot ann scan "1 2"
rounds 3 ann $G
want "orphans" "$(k ann orphans | jq '.orphans | length')" "$([ -n "${CONTROL:-}" ] && echo 0 || echo "$SAVES")"
k ann orphans --keep; rounds 4 ann $G
count=0; for part in $(seq 0 20000 $((SAVES - 1))); do count=$((count + $(k ann list --context "part-$part" --settled | jq '.keys | length'))); done
want "acknowledged saves" $count "$SAVES"
want "pending, orphaned and lost" "$(k ann status | jq -c '.own | [.pending_facts, .orphaned_saves, .lost_facts]')" "[0,0,$([ -n "${CONTROL:-}" ] && echo 0 || echo 1)]"
exit $BAD
