#!/bin/bash
# Members that have woken since the operator replaced `pass_key` can still fill a wiped relay.
HERE=$(realpath "$(dirname "$0")"); source "$HERE/../../../known-issues/faults/json.bash"; source "$HERE/../imports/cell.bash"
OP=$("$K" relay-list key operator.key); P1=$("$K" relay-list key p1.key); P2=$("$K" relay-list key p2.key)
for i in 0 1; do relay_stop $i; printf 'operator = "%s"\npass_key = "%s"\n' $OP $P1 >>r$i/relay.toml; relay_up $i; done; RELAYS+=(--operator "$OP")
G=(g1 g2 g3 g4 g5); phone ann "${G[@]}"; k ann create >/dev/null; for g in "${G[@]}"; do enlist ann $g; done; k ann found >/dev/null
k ann pass use "$("$K" --quiet pass issue "$(k ann pass | jq -r .journal)" --key-file p1.key)" >/dev/null; rounds 2 ann "${G[@]}"
for i in 0 1; do relay_stop $i; [ -n "${CONTROL:-}" ] || sed -i "s/$P1/$P2/" r$i/relay.toml; relay_up $i; done; k ann put a b >/dev/null; rounds 2 ann "${G[@]}"
for i in 0 1; do relay_stop $i; rm -rf r$i/data; relay_up $i; done
for h in "${G[@]}" ann; do echo -n "$(syncs $h 2s) "; done; want ann "$(syncs ann 3s)" 0; cut -c1-700 sync.out; exit $BAD
