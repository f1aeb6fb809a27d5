#!/bin/bash
# A compaction in a successor of 0.8.0 must not make an acknowledged value that it never had count as copied (R20).
export DAY K
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
K=$KINFOLD_080
two_devices; phone c; add_device a c; rounds 4 a c $G; wake a b c
put a note precious; rounds 2 a $G b c
k b devices remove c >/dev/null || die remove; wake b
k c delete note >/dev/null || die delete; wake c a; wipe_relays; rounds 4 $G b
[ "$(values a note)/$(values b note)/$(state b note)" = /precious/acknowledged ] || die "the thief was in time"
k a succeed >/dev/null || die succeed; refound a; rounds 3 a $NEW
K=$NOW; rounds 2 a $NEW; echo "after the upgrade: $(former a)"
head -c 1M /dev/urandom >film; put a film --file film; k a delete film >/dev/null; rounds 2 a $NEW
for DAY in 8 16; do rounds 2 a $NEW; done
[ $CONTROL = 1 ] || k a compact >/dev/null || die compact      # the trigger: any release
rounds 2 a $NEW; say_yes a $NEW
for DAY in 17 32 47 48 56 57; do rounds 2 a $NEW; say_yes a $NEW; done
echo "after the compaction: $(former a), $(k a space | jq .used_bytes) bytes"
add_device a b; rounds 5 a $NEW b; show a succeed; show b succeed; rounds 2 a b $NEW; wake a b
for p in a b; do show $p abandon --former
  want "$p has the note" "$(echo "$(values $p note)$(k $p orphans | jq -r '.orphans[].key')" | grep -c .)" 1; done
exit $BAD
