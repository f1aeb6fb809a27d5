#!/bin/bash
# Once the device that deleted a value has joined and may abandon the former identity, that value must not come back.
export DAY K
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
phone a b $G n1 n2 n3
for h in a b; do printf '\n[limits]\njournal_bytes_max = 2097152\n' >>$h/phone.toml; done
found a $G; add_device a b; rounds 4 a b $G; wake a b; put a secret gone; rounds 2 a $G b
k b delete secret >/dev/null || die delete; wake b a
k a succeed >/dev/null || die succeed; refound a b; i=0
[ $CONTROL = 1 ] || for n in 500000 50000 5000 500 1; do head -c $n /dev/urandom >note; while k a put n$((i++)) --file note >/dev/null 2>&1; do :; done; done
rounds 3 a $NEW; rounds 4 b $NEW a; echo "$(former a) $(former b)"; show b abandon --former; show a succeed
want "a may abandon" "$(code a abandon --former)" 0
exit $BAD
