#!/bin/bash
# A removal that the former guardians commit after `succeed` must still revoke the stolen phone's seats (R20).
export DAY
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
two_devices; phone w x1 x2 x3 x4; found w b x1 x2 x3 x4; rounds 2 b $G a
k a devices remove b >/dev/null || die remove; rounds 2 a g1 g2   # b is stolen. g3 to g5 are away, so the removal waits
[ $CONTROL = 0 ] || rounds 4 $G a                                 # the trigger: they come back only after the succession
k a succeed >/dev/null || die succeed; refound a; rounds 3 a $NEW; wake a
rounds 5 $G a
k g3 status | jq -c '[.. | objects | select(has("members")) | {epoch, devices: [.members[] | select(.role == "device").name]}]'
echo "a: [has_uncopied, awaits_guardians, pending, lost] $(former a)"
k a abandon --former >/dev/null || { show a succeed; rounds 3 a $NEW; wake a; show a abandon --former; }
for DAY in 0 1 2; do wake a x1 w; done
want "revoked guardians of the ward" "$(k w status | jq '[.own.members[] | select(.trouble == "revoked")] | length')" 1
exit $BAD
