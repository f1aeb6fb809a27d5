#!/bin/bash
# A former device must be able to join through any device of the successor, also if the founder's replace-key commits later.
export DAY K
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
two_devices; phone c; add_device a c; rounds 4 a c $G; wake a b c; put c will precious
[ $CONTROL = 1 ] || k a replace-key >/dev/null || die key    # the trigger: it waits for the quorum
wake a; k a succeed >/dev/null || die succeed; refound a b; rounds 4 a b $NEW; wake a b
for p in a b; do k $p abandon --former >/dev/null || die abandon; done
rounds 4 g1 g2 g3; wake c                                    # a third former guardian turns up
for p in a b; do out=$(k c accept "$(k $p invite device | jq -r .invitation)" 2>&1); want "c accepts $p's invitation" $? 0; echo "${out:0:120}"; [ $BAD = 0 ] && break; done
exit $BAD
