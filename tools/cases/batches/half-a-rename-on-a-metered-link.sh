#!/bin/bash
# A successor has a renamed value under exactly one of its names, though the device that copies it is on a metered link (R1, R20).
export DAY K
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
two_devices; phone c; add_device a c; rounds 4 a c $G; wake a b c
head -c 300K /dev/urandom >film; put a film --file film; rounds 2 a $G b c; wake a
k a succeed >/dev/null || die succeed; refound a b; rounds 3 a b $NEW; wake a b
k c rename film wedding >/dev/null || die rename; rounds 2 c $G; wake a; k a succeed >/dev/null || die "the second pass"
METERED=--metered; [ $CONTROL = 0 ] || METERED=       # the trigger
for _ in 1 2; do sleep 2 | k a serve $METERED --until-stdin-ends >/dev/null 2>&1; wake $NEW b; done
want "the names that b has" "$({ state b film; state b wedding; } | grep -vc not_found)" 1
exit $BAD
