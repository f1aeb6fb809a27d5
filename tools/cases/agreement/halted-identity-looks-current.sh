#!/bin/bash
# Once the mailboxes hold the proof that an identity has two chains, a look-up must not give one side's keys as current.
source "$(dirname "$0")/../../../known-issues/faults/json.bash"
CONTROL=${CONTROL:-0}
G="g1 g2 g3 g4 g5"
ids() { J=$(k a status | jq -r .own.journal); I=$(k a status | jq -r .own.identity); }
keys() { "$K" --json --quiet keys "$J" "$I" "${RELAYS[@]}" 2>/dev/null; }
phone a one two $G; found a $G; ids; k a put note p >/dev/null; rounds 2 a $G
cp -a g3 snapshot; A=$(ask one g1 a); B=$(ask two g4 a)
yes_to "$A" g1 g2 g3; rounds 5 g1 g2 g3 one
if [ $CONTROL != 1 ]; then                                             # a snapshot of its whole disk
  vault=$(basename snapshot/vault/vault.*); mv g3/vault/vault.* "g3/vault/$vault"; cat "snapshot/vault/$vault" > "g3/vault/$vault"
  rm -r snapshot/vault; mv g3/vault snapshot; rm -rf g3; mv snapshot g3
  wipe_relays; yes_to "$B" g4 g5; rounds 2 g4 g5 g3; yes_to "$B" g3 2>/dev/null; rounds 5 g3 g4 g5 two
fi
rounds 3 $G one two
echo "phases: $(for p in one two; do k $p status | jq -r .own.phase; done | xargs), guardians $(for g in $G; do k $g status a | jq -r .phase; done | xargs)"
[ $CONTROL != 1 ] || exit 0
want "the second winner's phase" "$(k two status | jq -r .own.phase)" halted
out=$(keys); rc=$?; echo "exit $rc: $(jq -c '{epoch,as_of,keys:(.keys|length)}' <<<"$out")"
want "a look-up of a halted identity succeeds with keys" "$([ $rc = 0 ] && jq '.keys|length > 0' <<<"$out" || echo false)" false
exit $BAD
