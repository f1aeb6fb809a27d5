#!/bin/bash
# From three fifths of the quota a lone device gives its owner a code, and space comes back once guardians say yes to it.
source "$(dirname "$(realpath "$0")")/space.bash"
G="g1 g2 g3 g4 g5"; phone ann $G; printf '\n[limits]\njournal_bytes_max = 10000000\n' >>ann/phone.toml; found ann $G
head -c 5M /dev/urandom > video; k ann put video --file video >/dev/null && k ann delete video >/dev/null || exit 2
for DAY in 0 8 100; do rounds 3 ann $G; done
want "questions at half of the quota" "$(k g1 requests | jq '.requests | length')" 0
head -c 1M /dev/urandom | k ann put photo >/dev/null; CODE=$(k ann sync | jq -r .release_code); wake $G
want "the code in the status" "$(k ann status | jq -r .own.release_code)" "$CODE"
on_day $DAY "$K" --home g1 requests | sed 's/^/     /'
for g in g1 g2 g3; do k $g approve "$CODE" >/dev/null; done; rounds 4 $G ann
want "under 2 MB used" "$(k ann space | jq '.used_bytes < 2000000')" true
exit $BAD
