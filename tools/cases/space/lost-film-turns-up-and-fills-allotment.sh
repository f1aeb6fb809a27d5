#!/bin/bash
# A save that a device has accepted is acknowledged, though a save that it had reported as lost turns up (R16).
export DAY K
source "$(dirname "$(realpath "$0")")/../family.bash"
phone a $G; for h in a $G; do printf '\n[limits]\njournal_bytes_max = 8388608\n' >>$h/phone.toml; done
found a $G; head -c 2800K /dev/urandom >film
quick() { for h; do k $h sync --at-most 2s >/dev/null 2>&1; done; }
films() { put a one --file film; put a two --file film; }
relay_down 1; films; [ $CONTROL = 1 ] || quick a       # the trigger: they have reached one relay
relay_down 0; relay_up 1; rm -rf a/data; quick a g1 g2 g3 a
show a wait --timeout 2s; films                        # told that they are lost, she saves them again
relay_up 0; wake $G; rounds 3 a $G
show a sync; show a space; want "the second film" "$(state a two)" acknowledged
k a replace-key >/dev/null; rounds 5 a $G; want "after replace-key" "$(state a two)" acknowledged
show a operations; want "sync" "$(code a sync)" 0; want "a guardian's sync" "$(code g1 sync)" 0
exit $BAD
