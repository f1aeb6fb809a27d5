#!/bin/bash
# A cell keeps its guardians' words through the loss of any twin or of its disk, and no twin hides a removal.
source "$(dirname "$0")/../family.bash"
for i in 0 1; do relay_down $i; rm -rf r$i; done
for i in 0 1 2; do PORT[i]=$(port); TWINS+="{ name = \"r$i\", site = \"s$i\", cell = 0, address = \"127.0.0.1:$(port)\", settings = { listen = \"127.0.0.1:${PORT[i]}\" } },"; done
printf 'sites = ["s0", "s1", "s2"]\nrelays = [%s]\n' "$TWINS" >service.toml
"$K" service init --config service.toml &>/dev/null || die init
KEY=$(contact 0 | cut -d@ -f1); for i in 0 1 2; do relay_up $i; done
export RELAYS=(--relay "$KEY@127.0.0.1:${PORT[0]}+127.0.0.1:${PORT[1]}+127.0.0.1:${PORT[2]}"); two_devices
read -r J I < <(k a status | jq -r '.own | "\(.journal) \(.identity)"')
# Asks one twin until it doubts nothing, and prints its number of keys and its `as_of`.
look() { local out; for _ in $(seq 60); do out=$("$K" keys "$J" "$I" --relay "$KEY@127.0.0.1:${PORT[$1]}" 2>doubts) && break; sleep 1; done; jq -r '"\(.keys | length) \(.as_of)"' <<<"$out"; }
is_whole() { for _ in $(seq 120); do "$K" service status --config service.toml | grep -q "is whole" && return; sleep 1; done; die "the cell is not whole"; }
read -r KEYS AS_OF < <(look 0); [ "$KEYS" = 2 ] && [ "$AS_OF" != null ] || die "$(cat doubts)"
for i in 0 1 2; do
  is_whole; [ "$CONTROL" = 1 ] || { relay_down $i; rm -rf r$i/data; }
  want "without twin $i" "$(look $(((i + 1) % 3)))" "2 $AS_OF"
  [ "$CONTROL" = 1 ] || relay_up $i; want "at twin $i, on a new disk" "$(look $i)" "2 $AS_OF"
done
is_whole; [ "$CONTROL" = 1 ] || relay_down 2
k a devices remove b >/dev/null || die remove; rounds 4 a g1 g2 g3; wake a
[ "$(k a operations | jq -r '.operations[-1].state')" = "done" ] || die "not removed"
[ "$CONTROL" = 1 ] || { relay_down 0; relay_up 2; }
want "at the twin that missed the removal" "$("$K" keys "$J" "$I" --relay "$KEY@127.0.0.1:${PORT[2]}" 2>/dev/null | jq '.keys | length')" 1
exit $BAD
