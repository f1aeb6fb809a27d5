#!/bin/bash
# A value that the joining device itself had replaced must not show once it has joined (R20).
export DAY K
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
two_devices; phone c; add_device a c; rounds 4 a c $G; wake a b c
put a pin old; rounds 2 a $G b c; wake a
k a succeed >/dev/null || die succeed; refound a; rounds 3 a $NEW; wake a; k a abandon --former >/dev/null || die abandon
put b pin mid; wake b c
[ $CONTROL = 1 ] || { put c pin new; wake c b; }      # the trigger: c replaces b's value in turn, and never joins
add_device a b; rounds 6 a b $NEW; wake a b; echo "b: $(former b)"; show b wait --timeout 2s
for p in a b; do want "$p shows the old PIN, in '$(values $p pin)'" "$(values $p pin | grep -c old)" 0; echo "$p reads $(val $p pin)"; done
exit $BAD
