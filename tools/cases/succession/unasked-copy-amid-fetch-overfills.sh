#!/bin/bash
# A further device's saves that do not fit must take no room in the successor (R20's failures).
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
phone a b $G n1 n2 n3
for h in a b; do printf '\n[limits]\njournal_bytes_max = 8388608\n' >>$h/phone.toml; done
found a $G; add_device a b; rounds 4 a b $G; wake a b
head -c 5M /dev/urandom >one; head -c 5M /dev/urandom >two; put b two --file two
[ $CONTROL = 0 ] || put a one --file one
k a succeed >/dev/null || die succeed
[ $CONTROL = 1 ] || put a one --file one              # the trigger: a's film comes after its mark
refound a b; rounds 3 a $NEW; wake a; [ "$(state a one)" = acknowledged ] || die "not acknowledged"
rounds 3 b a $NEW; [ "$(k b status | jq -r .own.phase)" = active ] || die "b has not joined"
for h in a b; do k $h put note-$h hi >/dev/null; want "$h: a save of two bytes" $? 0; done
exit $BAD
