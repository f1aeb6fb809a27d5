#!/bin/bash
# A deleted large value is freed, also if it had replaced a pending write that became an orphan.
source "$(dirname "$0")/space.bash"
KEY=film; [ -z "${CONTROL:-}" ] || KEY=other                           # the trigger
k() { local h=$1 p=$K; shift; [[ $h != g? ]] || p=$KINFOLD_090; on_day $DAY "$p" --home "$D/$h" --json --quiet "$@"; }
short() { for h; do k $h sync --at-most 2s >/dev/null 2>&1; done; }
G="g1 g2 g3 g4 g5"; phone ann tablet stolen $G; found ann $G
for d in tablet stolen; do add_device ann $d; rounds 3 ann $G; wake $d ann; done; wake tablet stolen
relay_down 1; k ann devices remove stolen >/dev/null; for _ in 1 2 3; do short ann g1 g2 g3; done; short ann
[ "$(k ann operations | jq -r '.operations[-1].state')" = "done" ] || exit 2
relay_up 1; relay_down 0; head -c 300000 /dev/urandom >film
k stolen put $KEY junk >/dev/null; short stolen tablet; k tablet put film --file film >/dev/null || exit 2
relay_up 0; rounds 3 tablet ann $G
k tablet delete film >/dev/null || exit 2; rounds 2 tablet $G ann; show tablet space
k tablet compact >/dev/null; rounds 2 tablet ann $G; say_yes tablet $G
for DAY in 16 32 41; do use tablet ann; rounds 2 tablet ann $G; say_yes tablet $G; done
show tablet list; show tablet space; show tablet orphans
want "the film is freed" "$(k tablet space | jq '.used_bytes < 100000')" true
exit $BAD
