#!/bin/bash
# One bad byte in a ward's journal, met by `move out`, must not cost the phone's own draft, whose rows are all sound.
source "$(dirname "$0")/moves.bash"
G="g1 g2 g3 g4"; phone ann bob new $G; found ann bob $G
head -c 3000000 /dev/urandom > f; k ann put photo --file f >/dev/null; rounds 2 ann bob
k bob create >/dev/null; k bob put diary precious >/dev/null || exit 2
python3 -c 'f=open("bob/data/store-tree","r+b");f.seek(1500000);b=f.read(1);f.seek(1500000);f.write(bytes([b[0]^1]))'  # in ann's photo
[ -z "${CONTROL:-}" ] || show bob scrub                           # control: the same damage, met before the move
[ "$(val bob diary)" = precious ] || exit 2
Q=$(k new move request)
for _ in 1 2 3; do [ -e parcel ] || show bob move out "$(jq -r .request <<<"$Q")" --code "$(jq -r .code <<<"$Q")" --parcel parcel; done
k new move in parcel >/dev/null && hand_over bob new || exit 2
rounds 2 new ann; "$K" --home new status | sed -n '3,5p'
want "the draft's save on the new phone" "$(val new diary)" precious
exit $BAD
