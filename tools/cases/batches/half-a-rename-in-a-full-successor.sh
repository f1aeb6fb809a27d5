#!/bin/bash
# A successor has a renamed value under exactly one of its names, though it has no room for the second (R1, R20).
export DAY K
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
two_devices; head -c 3M /dev/urandom >film; put a film --file film; rounds 2 a $G b; wake a
for p in a b; do printf '\n[limits]\njournal_bytes_max = 8388608\n' >>$p/phone.toml; done
k b rename film wedding >/dev/null || die rename
k a succeed >/dev/null || die succeed; refound a b
[ $CONTROL = 1 ] || put a other --file film           # the trigger
rounds 3 a $NEW; rounds 4 b $NEW a; wake b
for p in a b; do want "$p: the names of the film" "$({ state $p film; state $p wedding; } | grep -vc not_found)" 1; done
exit $BAD
