#!/bin/bash
# A journal that went through a forgetting relay can be recovered through it, and other users' saves go on, also while one guardian is on mobile data (P37, P133).
H=$(dirname "$(realpath "$0")"); source "$H/../../faults/json.bash"
for i in 0 1; do relay_down $i; printf '[limits]\ntotal_bytes_max = 8000000\n' >>r$i/relay.toml; relay_up $i; done
G="g1 g2 g3 g4 g5"; phone ann bob new $G; found ann $G; found bob $G
for n in $(seq 10); do head -c 1000000 /dev/urandom >v$n; k ann put v$n --file v$n >/dev/null; rounds 2 ann $G; k ann sync >/dev/null || exit 2; done
wake() { for h; do                                               # the trigger: g5 is on mobile data
  if [ $h = g5 ] && [ -z "${CONTROL:-}" ]; then timeout 0.7 "$K" --home g5 serve --metered; else k $h sync --at-most 2s; fi >/dev/null 2>&1
done; return 0; }
rm -rf ann g5/data; R=$(ask new g1 ann); yes_to "$R" g1 g2 g3; rounds 8 new $G bob
show new recover; show g1 sync --at-most 3s
want "the last value, recovered" "$(val new v10 | cmp -s - v10 && echo yes)" yes
head -c 200000 /dev/urandom >note; k bob put note --file note >/dev/null; rounds 3 bob $G; show bob sync --at-most 3s
want "pending facts of another user of these relays" "$(k bob status | jq .own.pending_facts)" 0
exit $BAD
