#!/bin/bash
# Rows that 0.7.0 kept under another table's number still count in place, after a kill, on a full disk, in a backup and in a parcel.
# The second argument is the program of 0.7.0.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -m "$0" "$@"
NEW=$(realpath "$1"); OLD=$(realpath "$2"); [ -z "${CONTROL:-}" ] || OLD=$NEW
H=$(dirname "$(realpath "$0")"); source "$H/../moves/moves.bash" "$OLD"
for h in g1 ada; do mkdir $h; mount -t tmpfs -o size=8m tmpfs $h || exit 2; done
trap 'exec 2>/dev/null; jobs -rp | xargs -r kill -9; wait; cd /; umount -l "$D/g1" "$D/ada"; rm -rf "$D"' EXIT
G="g1 g2 g3 g4 g5" T="killed back moved"; phone $G $T ada new; found ada $G; k ada put note kept >/dev/null
for t in $T; do add_device ada $t; rounds 3 ada $t $G; done; wake $T
# A guardian change leaves rows about handovers. Only a row says that a phone has abandoned its identity.
k ada guardians deal >/dev/null; rounds 2 ada $G
for g in $G; do k $g approve "$(k $g requests | jq -r ".requests[0].code")" >/dev/null || exit 2; done; rounds 4 $G ada
for t in $T; do k ada devices remove $t >/dev/null; rounds 4 ada $G $t; k $t abandon >/dev/null || exit 2; done
mkdir backup; cp -a back/data back/phone.toml backup; move_out moved new parcel || exit 2
for h in g1 ada; do cat /dev/zero > $h/fill 2>/dev/null; k $h status >/dev/null || exit 2; done
for i in 0 1; do kill "${RPID[$i]}"; wait "${RPID[$i]}"; done; K=$NEW; relay_up 0; relay_up 1

named_by() { rm -rf restored; mkdir restored; cp -a "$1/data" "$1/phone.toml" restored; k restored status | jq -c .situation; }
want "a guardian on a full disk" "$(k g1 status ada | jq -r .phase)" active
want "a value on a full disk" "$(val ada note)" kept
rm g1/fill ada/fill
want "the first wake, which a mailbox without its gaps would fail" "$(k g2 sync --at-most 20s | jq .caught_up)" true
k ada put note later >/dev/null; wake ada g1 g2 g3 ada
want "a save, with room again" "$(state ada note)" acknowledged

for call in $(seq 12); do
  strace -f -o /dev/null -e inject=pwrite64,pwritev,pwritev2,fdatasync,fsync,renameat:signal=KILL:when="$call" "$K" --home killed -q scrub
done >/dev/null 2>&1
k back scrub >/dev/null; rm -r back/data; cp -a backup/data back
[ "$(k new move in parcel | jq 'has("receipt")')" = false ] || hand_over moved new
for h in killed back new; do k $h scrub >/dev/null; want "$h: scrub exits with" $? 0; done
for h in backup killed back new; do want "$h: what its backup names" "$(named_by $h)" '{"restored":{"identity":null}}'; done
exit $BAD
