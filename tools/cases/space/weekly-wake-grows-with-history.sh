#!/bin/bash
# The memory of a device's idle wake must not grow with its history, even once that history has been compacted away.
source "$(dirname "$(realpath "$0")")/space.bash"
peak_kb() { on_day $DAY /usr/bin/time -f %M "$K" --home ann --quiet sync 2>&1 >/dev/null | tail -1; }
G="g1 g2 g3 g4 g5"; phone ann $G; found ann $G; G="g1 g2 g3"; [ -x /usr/bin/time ] || exit 2
mkdir a b; python3 -c "
for i in range(20000): open('a/%d' % i, 'w').write('a' * 9); open('b/%d' % i, 'w').write('b' * 9)"
k ann import a >/dev/null; rounds 2 ann $G; DAY=8; young=$(peak_kb)      # each week, a wake looks for space
for _ in $(seq "$([ -n "${CONTROL:-}" ] && echo 1 || echo 15)"); do k ann import b && k ann import a || exit 2; done >/dev/null
for DAY in 8 16 17 40 41 71 72 102 103 133; do rounds 3 ann $G
  [ "$(k ann space | jq .reclaimable_bytes)" = 0 ] || [ $DAY = 133 ] || { k ann compact >/dev/null; say_yes ann $G; }
done
[ "$(k ann space | jq .reclaimable_bytes)" = 0 ] || exit 2               # the same 20,000 values, and all history is dropped
DAY=141; old=$(peak_kb)
want "an idle wake's peak ($young KB when young, $old KB after $(k ann status | jq .own.facts) facts) grew under 8 MB" $((old - young < 8000)) 1
exit $BAD
