#!/bin/bash
# A relay of 0.9.0, 0.8.0 or 0.7.0 does not start after its final import, and starts again without the bar.
HERE=$(realpath "$(dirname "$0")"); source "$HERE/../../../known-issues/faults/json.bash"; source "$HERE/cell.bash"
starts() { timeout 2 "$1" relay --config r0/relay.toml >out 2>log; [ -s out ] && echo yes || echo no; }
relay_stop 0; cell
for old in "$KINFOLD_090" "$KINFOLD_080" "$KINFOLD_070"; do
  rm -rf r0/data r0/relay.key.folder; need "the first start" "$(starts "$old")" yes
  op import r0 "${RELAYS[@]}" --quiet >/dev/null || exit 2
  [ -n "${CONTROL:-}" ] || want "$("$old" --version) starts" "$(starts "$old")" no
  want "the import after that" "$(op import r0 "${RELAYS[@]}" --quiet --json | jq .left_behind)" 0
  rm -r r0/data/mailboxes/origin.new
  want "it starts without the bar" "$(starts "$old")" yes
done
exit $BAD
