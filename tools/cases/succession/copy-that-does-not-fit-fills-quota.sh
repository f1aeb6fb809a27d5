#!/bin/bash
# A copy that does not fit in a successor must leave nothing behind, so saves that fitted before still fit.
source "$(dirname "$0")/../family.bash"
phone a b $G n1 n2 n3
for h in a b; do printf '\n[limits]\njournal_bytes_max = 8388608\n' >>$h/phone.toml; done
found a $G; add_device a b; rounds 4 a b $G; wake a b
head -c 5M /dev/urandom >one; head -c 5M /dev/urandom >two; head -c 100k /dev/urandom >note
[ $CONTROL = 1 ] || put b two --file two              # the trigger: only b holds this film
put a one --file one; k a succeed >/dev/null || die succeed; refound a b; rounds 3 a $NEW
before=$(k a space | jq .used_bytes)
rounds 3 b a $NEW                                     # b joins, and copies unasked
[ "$(k b status | jq -r .own.phase)" = active ] || die "b has not joined"
show b list; show b succeed; show a space
want "bytes that no value accounts for, in MiB" $((($(k a space | jq .used_bytes) - before + 500000) >> 20)) 0
for h in a b; do want "$h: a save of 100 KB, with 5 of 8 MiB in values" "$(code $h put note-$h --file note)" 0; done
exit $BAD
