#!/bin/bash
# Phones of 0.9.0 go on syncing once the relays of 0.9.0 are imported, upload nothing again, and recover a photo from the bucket.
HERE=$(realpath "$(dirname "$0")"); source "$HERE/../../../known-issues/faults/json.bash"; source "$HERE/cell.bash"
NEW=$K; K=$KINFOLD_090; G=(g1 g2 g3 g4 g5); mkdir r2; echo "listen = \"127.0.0.1:$(port)\"" >r2/relay.toml
RELAYS+=(--relay "$("$K" relay --config r2/relay.toml --contact)"); relay_stop 0; relay_stop 1
for i in 0 1 2; do rm -rf r$i/data r$i/relay.key.folder; mkdir r$i/bucket; echo 'bucket.folder = "bucket"' >>r$i/relay.toml; relay_up $i; done
phone ann "${G[@]}"; found ann "${G[@]}"; head -c 1000000 /dev/urandom >photo; k ann put photo --file photo >/dev/null; rounds 2 ann "${G[@]}"
for _ in $(seq 300); do [ "$(find r?/bucket -size +500k | wc -l)" = 2 ] && break; sleep 0.1; done; need objects "$(find r?/bucket -size +500k | wc -l)" 2
k ann put note waiting >/dev/null; wake ann
if [ -z "${CONTROL:-}" ]; then
  K=$NEW; mkdir bucket; EXTRA="settings.bucket.folder = \"$D/bucket\"" cell
  for i in 0 1 2; do relay_stop $i; op import r$i "${RELAYS[@]}" --quiet || exit 1; rm -r r$i/bucket; done; take_over 0 1 2; K=$KINFOLD_090
fi
sent() { [ "$(syncs "$1")" = "${2:-0}" ] && jq -n 'input.traffic.sent_bytes < 50000' sync.out; }
[ -n "${CONTROL:-}" ] || for h in g1 g2; do want "$h waits for a quorum, and sends little" "$(sent $h 5)" true; done
for h in g3 g1 g2 ann; do want "$h syncs, and sends little" "$(sent $h)" true; done
want "the note" "$(state ann note)" acknowledged
phone new; yes_to "$(ask new g1 ann)" g1 g2 g3
for _ in 1 2 3 4 5; do wake new; for h in g1 g2 g3; do need "$h sends little" "$(sent $h)" true; done; done; wake new
want "the recovered photo" "$(val new photo | cksum)" "$(cksum <photo)"
exit $BAD
