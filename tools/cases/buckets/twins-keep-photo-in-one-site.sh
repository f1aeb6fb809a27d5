#!/bin/bash
# A cell whose twins each see another folder as the bucket still has a confirmed photo after the loss of any one site.
source "$(dirname "$(realpath "$0")")/../family.bash"
FOLDER=bucket; [ $CONTROL = 0 ] || FOLDER=../bucket     # the trigger: a path that is each machine's own
mkdir cell; AT=(); { echo 'sites = ["a", "b", "c"]'; for s in a b c; do AT+=("127.0.0.1:$(port)")
  printf '[[relays]]\nname = "%s"\nsite = "%s"\ncell = 0\naddress = "127.0.0.1:%s"\nsettings = { listen = "%s" }\n' $s $s "$(port)" "${AT[-1]}"
done; printf '[settings.bucket]\nfolder = "%s"\n' $FOLDER; } >cell/service.toml
"$K" service init --config cell/service.toml >/dev/null 2>&1 || die init
for i in 2 3 4; do ln -s "cell/$(cut -c$((i - 1)) <<<abc)" r$i; relay_up $i; done
KEY=$(contact 2 | cut -d@ -f1); export RELAYS=(--relay "$KEY@${AT[0]}+${AT[1]}+${AT[2]}")
is_whole() { "$K" service status --config cell/service.toml --json | jq -e '.cells["0"] == "whole"' >/dev/null; }
await is_whole || die "the cell is not whole"
two_devices; head -c 1500000 /dev/urandom >photo; put a photo --file photo
k a sync --at-most 60s >/dev/null || die "the upload is not confirmed"; sleep 8
LOST=$(find cell/[abc]/ -path '*/objects/*' -type f | head -1 | cut -d/ -f2); LOST=${LOST:-a}
relay_down $(($(printf %d "'$LOST") - 95)); rm -rf "cell/$LOST"
k b sync --at-most 30s >/dev/null 2>&1
want "the photo, on the other device" "$(val b photo | cmp -s - photo && echo whole)" whole
exit $BAD
