#!/bin/bash
# A save that a device of 0.8.0 has shown as acknowledged is still its key's value after that device's upgrade, and after a recovery.
F=$(dirname "$(realpath "$0")")/../../../known-issues/faults; source "$F/json.bash"
OLD=tablet; k() { local h=$1 p=$K; shift; [ $h != "$OLD" ] || p=$KINFOLD_080; "$p" --home "$D/$h" --json --quiet "$@"; }
val() { k $1 get "${@:2}" 2>&1 | jq -r 'if .error then .error.kind else .base64|@base64d end'; }
short() { for h; do k $h sync --at-most 2s >/dev/null 2>&1; done; }
G="g1 g2 g3 g4 g5"; phone ann tablet spare new $G; found ann $G
for d in tablet spare; do add_device ann $d; rounds 3 ann $G; wake $d ann; done
k ann put pin old >/dev/null; k ann put secret hush >/dev/null; rounds 2 ann $G tablet spare
edit() { k spare put pin new >/dev/null && k spare delete secret >/dev/null || exit 2; short spare tablet; k tablet put shopping milk >/dev/null || exit 2; }
[ -z "${CONTROL:-}" ] || edit
relay_down 1; k ann devices remove spare >/dev/null; for _ in 1 2 3; do short ann g1 g2 g3; done; short ann
[ "$(k ann operations | jq -r '.operations[-1].state')" = "done" ] || exit 2
relay_up 1; relay_down 0
[ -n "${CONTROL:-}" ] || edit                                          # the trigger: neither has heard of the removal
relay_up 0; rounds 3 tablet ann $G
echo "the tablet of 0.8.0 shows: $(val tablet pin), $(state tablet pin); ann shows: $(val ann pin), $(state ann pin)"
[ "$(state tablet pin)" = acknowledged ] || exit 2; PIN=$(val tablet pin --settled); SECRET=$(val tablet secret --settled)
OLD=; wake tablet
want "the upgraded tablet's settled pin" "$(val tablet pin --settled)" "$PIN"
want "its settled secret" "$(val tablet secret --settled)" "$SECRET"
R=$(ask new g1 ann); yes_to "$R" g1 g2 g3; rounds 5 new $G; wake new
want "the recovered pin" "$(val new pin)" "$PIN"
exit $BAD
