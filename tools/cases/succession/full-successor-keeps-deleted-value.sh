#!/bin/bash
# A joining device's deletes must take effect in a full successor too.
export DAY K
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
phone a b c $G n1 n2 n3
for h in a b c; do printf '\n[limits]\njournal_bytes_max = 8388608\n' >>$h/phone.toml; done
found a $G; for d in b c; do add_device a $d; rounds 4 a $d $G; done; wake a b c
put a secret gone; rounds 2 a $G b c; head -c 5M /dev/urandom >film
k a succeed >/dev/null || die succeed
k c delete secret >/dev/null || die delete
put b two --file film; refound a b c; rounds 3 a $NEW; rounds 3 b $NEW
[ $CONTROL = 1 ] || put a one --file film             # the trigger: with b's copy, that passes the quota
rounds 5 a b c $NEW; wake a b c
[ "$(k c status | jq -r .own.phase)" = active ] || die "c has not joined"
show a space; echo "c: $(former c)"; show c wait --timeout 3s; show c sync; show c succeed; show c abandon --former; rounds 2 c $NEW a b
for p in a b c; do want "$p: secret" "$(values $p secret)" ""; done
exit $BAD
