#!/bin/bash
# A compaction by a device of 0.8.0 drops no value that the other devices show as current and acknowledged.
source "$(dirname "$0")/../space/space.bash"
OLD=tablet; [ -z "${CONTROL:-}" ] || OLD=                              # the trigger
k() { local h=$1 p=$K; shift; [ $h != "$OLD" ] || p=$KINFOLD_080; on_day $DAY "$p" --home "$D/$h" --json --quiet "$@"; }
val() { local out; out=$(k $1 get $2 --settled 2>/dev/null) && jq -r '.base64|@base64d' <<<"$out" || echo "exit $?"; }
short() { for h; do k $h sync --at-most 2s >/dev/null 2>&1; done; }
G="g1 g2 g3 g4 g5"; phone ann tablet stolen new $G; found ann $G
for d in tablet stolen; do add_device ann $d; rounds 3 ann $G; wake $d ann; done
k ann put iban "Ann's own" >/dev/null; k ann put will precious >/dev/null
head -c 300000 /dev/urandom >photo; k ann put photo --file photo >/dev/null; k ann delete photo >/dev/null; rounds 2 ann $G tablet stolen
relay_down 1; k ann devices remove stolen >/dev/null; for _ in 1 2 3; do short ann g1 g2 g3; done; short ann
[ "$(k ann operations | jq -r '.operations[-1].state')" = "done" ] || exit 2
relay_up 1; relay_down 0
k stolen put iban "the thief's" >/dev/null; k stolen delete will >/dev/null; short stolen tablet; k tablet put shopping milk >/dev/null || exit 2
relay_up 0; rounds 3 tablet ann $G
IBAN=$(val ann iban); WILL=$(val ann will)                             # Ann's phone is away from now on
k tablet compact >/dev/null || exit 2; rounds 2 tablet $G; say_yes tablet $G
for DAY in 16 32 33 41; do use tablet; rounds 3 tablet $G; say_yes tablet $G; done
wake ann; want "Ann's iban" "$(val ann iban)" "$IBAN"; want "Ann's will" "$(val ann will)" "$WILL"
yes_to "$(ask new g1 ann)" g1 g2 g3; rounds 5 new $G; wake new
[ "$(k new recover | jq -r .state)" = "done" ] || exit 2
want "the recovered iban" "$(val new iban)" "$IBAN"; want "the recovered will" "$(val new will)" "$WILL"
exit $BAD
