#!/bin/bash
# Values that a joining device could not copy for lack of room must count as pending, whoever had saved them.
export DAY K
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
phone a b c $G n1 n2 n3
for h in a b c; do printf '\n[limits]\njournal_bytes_max = 8388608\n' >>$h/phone.toml; done
found a $G; for d in b c; do add_device a $d; rounds 4 a $d $G; done; rounds 2 a b c
head -c 5M /dev/urandom >film
[ $CONTROL = 1 ] && p=b || p=c                        # the trigger: their author is lost, and never joins
put $p film --file film; put $p will precious; rounds 2 $p $G b
[ "$(state b will)" = acknowledged ] || die "not acknowledged"
k a succeed >/dev/null || die succeed; put a one --file film; refound a b; rounds 3 a $NEW; rounds 4 b $NEW a; wake b
[ "$(k b status | jq -r .own.phase)" = active ] || die "b has not joined"
echo "b: $(former b), will: $(state b will)"; "$K" --home b wait --timeout 3s
want "wait ends without the will" "$([ "$(code b wait --timeout 3s)/$(state b will)" = 0/not_found ] && echo yes || echo no)" no
exit $BAD
