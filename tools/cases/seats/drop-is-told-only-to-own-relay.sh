#!/bin/bash
# After one `resign --drop`, a guardian keeps the data until a wake has told the owner.
H=$(dirname "$(realpath "$0")"); source "$H/../../../known-issues/faults/json.bash"
mkdir r2; echo "listen = \"127.0.0.1:$(port)\"" > r2/relay.toml; OTHER=$("$K" relay --config r2/relay.toml --contact); relay_up 2
G="g1 g2 g3 g4 g5"; phone ann g2 g3 g4 g5; k g1 init g1 --relay "$OTHER" >/dev/null   # g1's app has another relay
found ann $G; k ann put note precious >/dev/null; rounds 2 ann $G
[ "$(k g1 status | jq '.held[0].facts')" = 1 ] || exit 2
k g1 resign ann --drop >/dev/null || exit 2
[ -n "${CONTROL:-}" ] || { relay_down 0; relay_down 1; }               # the trigger: Ann's home is out of reach for one wake
WIDE=140 show g1 sync --at-most 2s
[ -n "${CONTROL:-}" ] || { relay_up 0; relay_up 1; }
rounds 3 $G ann
echo "g1 holds $(k g1 status | jq '.held[0].facts') facts, and Ann's margin is $(k ann health | jq -r .margin)"
want "what Ann sees of g1" "$(k ann status | jq -r '.own.members[] | select(.name == "g1").trouble')" resigned
exit $BAD
