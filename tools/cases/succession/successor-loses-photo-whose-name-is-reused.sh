#!/bin/bash
# A successor's acknowledged photo must survive a recovery, though a joiner brings its rename and edits a note under its old name.
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/json.bash"
G="g1 g2 g3 g4 g5"; N="n1 n2 n3 n4 n5"; CONTROL=${CONTROL:-0}
die() { echo "SET-UP FAILED: $*"; exit 2; }
phone a b new $G $N; found a $G; add_device a b; rounds 4 a b $G; wake a b
head -c 300000 /dev/urandom > photo; k a put avatar --file photo >/dev/null || die put; rounds 2 a $G b; wake a
[ "$(state b avatar)" = acknowledged ] || die "the photo is not acknowledged"
# The guardians are gone. The tablet renames the photo, and the phone makes a successor.
k b rename avatar backup >/dev/null || die rename
[ $CONTROL = 1 ] || k b put avatar "none yet" --new >/dev/null || die put     # the trigger: the old name is used before the join
k a succeed >/dev/null || die succeed
for g in $N; do enlist a $g; done; k a found >/dev/null || die found; rounds 2 a $N; wake a
[ "$(state a avatar)" = acknowledged ] || die "the photo's copy is not acknowledged"
add_device a b; rounds 3 a $N; wake a
# The guardians now wake on metered links, and so acknowledge only notes.
metered_wake() { for g in $N; do sleep 1 | k $g serve --metered --until-stdin-ends >/dev/null 2>&1 & P[${g#n}]=$!; done; wait "${P[@]}"; }
for _ in $(seq 6); do wake b a; [ "$(state b backup)" = pending ] && break; metered_wake; done
k b put avatar "a cat" >/dev/null && k b put later note >/dev/null || die edit
for _ in $(seq 6); do wake b; metered_wake; wake b; [ "$(state b later)" = acknowledged ] && break; done
[ "$(state b later) $(state b backup)" = "acknowledged pending" ] || die "the note waits, or the photo does not"
wipe_relays; rounds 2 $N
yes_to "$(ask new n1 a)" n1 n2 n3; rounds 5 $N new
[ "$(k new status | jq -r .own.phase)" = active ] || die "no recovery"
want "the photo's names after a recovery" "$(k new list | jq '[.keys[] | select(any(.versions[]; .bytes == 300000))] | length')" 1
exit $BAD
