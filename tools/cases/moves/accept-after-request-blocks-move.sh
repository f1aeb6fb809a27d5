#!/bin/bash
# If the new phone accepts a friend's invitation between `move request` and `move in`, something must be refused in time, or the move must still be possible.
source "$(dirname "$0")/moves.bash"
G="g1 g2 g3 g4 g5"; phone ann new bob $G; found ann $G; k ann put note v1 >/dev/null; rounds 2 ann $G
k bob create >/dev/null; Q=$(k new move request) || exit 2
if [ -z "${CONTROL:-}" ]; then k new accept "$(k bob invite guardian | jq -r .invitation)" >/dev/null || { echo "ok   accept is refused"; exit 0; }; fi
k ann move out "$(jq -r .request <<<"$Q")" --code "$(jq -r .code <<<"$Q")" --parcel parcel >/dev/null || exit 2
if ! k new move in parcel >/dev/null; then                        # follow the advice in the message
  show new abandon; show new resign bob; rounds 2 new bob; show new move in parcel
  phone other; k other move request >/dev/null; show other move in parcel
fi
hand_over ann new
want "the note on the new phone" "$(val new note)" v1
exit $BAD
