#!/bin/bash
# Phones of 0.9.0 and new ones remove a device together, and one of 0.9.0 recovers the rest: on a new lone relay, and on two new cells.
HERE=$(realpath "$(dirname "$0")"); source "$HERE/../family.bash"; source "$HERE/../imports/cell.bash"
k() { local h=$1 p=$K; shift; [[ $OLD != *" $h "* ]] || p=$KINFOLD_090; "$p" --home "$D/$SERVER/$h" --json --quiet "$@"; }
has_all() { want "$SERVER: $1's keys" "$(k "$1" list | jq -r '.keys[].key' | xargs)" "laptop later photo"
  want "$SERVER: $1's photo" "$(k "$1" get photo | jq -r .base64 | base64 -d | cksum)" "$(cksum <photo)"; }
story() { SERVER=$1; OLD=" ann tablet new g1 g2 g4 "; [ $CONTROL = 0 ] || OLD=   # the trigger
  mkdir $SERVER; phone ann tablet laptop new $G; found ann $G
  for d in tablet laptop; do add_device ann $d; rounds 4 ann $d $G; done
  put tablet photo --file photo; put laptop laptop new; rounds 2 tablet laptop $G ann
  want "$SERVER: the photo" "$(state ann photo)" acknowledged
  # Only two old guardians and a new one decide, and one of the old ones upgrades meanwhile.
  k ann devices remove tablet >/dev/null || die remove; wake ann g1 g3; put ann later meanwhile; wake ann
  OLD=${OLD/ g1 / }; rounds 4 g1 g2 g3 ann laptop
  want "$SERVER: the removal" "$(k ann operations | jq -r '.operations[-1].state')" "done"
  put tablet stolen late; wake tablet; rounds 2 $G ann laptop
  for h in ann laptop $G; do want "$SERVER: $h syncs" "$(syncs $h)" 0; done
  for h in ann laptop; do has_all $h; done
  yes_to "$(ask new g2 ann)" g2 g3 g4; rounds 5 new g2 g3 g4; wake new; has_all new
}
head -c 300000 /dev/urandom >photo
RELAYS=("${RELAYS[@]:0:2}"); story lone

# The phones dial only a relay with no cell, so it forwards all that they say.
more() { printf '[[relays]]\nname = "r1%s"\nsite = "s%s"\n%s\naddress = "127.0.0.1:%s"\nsettings.listen = "127.0.0.1:%s"\n' "$1" $(($1 % 3)) "$2" "$(port)" "$(port)"; }
mkdir bucket; EXTRA=$(echo "settings.bucket.folder = \"$D/bucket\""; for i in 3 4 5; do more $i "cell = 1"; done; more 6 "") cell
for i in 13 14 15 16; do relay_up $i; done
RELAYS=(--relay "$(cat r16/out)"); story cells
exit $BAD
