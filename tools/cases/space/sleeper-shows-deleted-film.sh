#!/bin/bash
# A device that sleeps through two compactions does not show an old version of a large value that a newer device has deleted.
source "$(dirname "$0")/space.bash"
DELETER=tablet; [ -z "${CONTROL:-}" ] || DELETER=ann                   # the trigger: it never had the first version
k() { local h=$1 p=$K; shift; [[ $h != g? ]] || p=$KINFOLD_090; on_day $DAY "$p" --home "$D/$h" --json --quiet "$@"; }
vals() { k $1 list --long | jq -c '[.keys[] | [.key, [.versions[].bytes]]]'; }
compact() { k ann compact >/dev/null || exit 2; rounds 2 ann $G; say_yes ann $G
  for DAY; do use ann; rounds 2 ann $G; say_yes ann $G; done; show ann space; }
G="g1 g2 g3 g4 g5"; phone ann tablet laptop $G; found ann $G
add_device ann laptop; rounds 3 ann $G; wake laptop ann
head -c 100000 /dev/urandom >v1; head -c 200000 /dev/urandom >v2
k ann put film --file v1 >/dev/null || exit 2; rounds 2 ann $G laptop    # the laptop sleeps from now on
k ann put film --file v2 >/dev/null || exit 2; rounds 2 ann $G
compact 16 32 41
add_device ann tablet; rounds 3 ann $G; say_yes ann $G; wake tablet ann tablet
k $DELETER delete film >/dev/null || exit 2; rounds 2 tablet ann $G
compact 57 73 82
rounds 2 laptop; show laptop get film; show laptop export out; show laptop status
want "Ann's values" "$(vals ann)" '[]'; want "the laptop's values" "$(vals laptop)" '[]'
exit $BAD
