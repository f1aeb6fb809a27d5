#!/bin/bash
# A failed put that may have saved must say so, and the failed sync of a copied draft must name a way out that works. Needs strace.
source "$(dirname "$0")/../../../known-issues/faults/json.bash"
phone ann; k ann create >/dev/null && k ann put note one >/dev/null || exit 2
said=$(strace -fqq -o /dev/null -e trace=fdatasync -e inject=fdatasync:error=EIO "$K" --home ann put note two 2>&1) && exit 2
want "the put says that it may have saved" "$(grep -c 'may or may not have been saved' <<<"$said")" 1
cp -a ann copy
want "the sync names the way out" "$(k copy sync 2>&1 | grep -c 'kinfold abandon')" 1
k copy export-stale out >/dev/null && k copy abandon >/dev/null && k copy sync >/dev/null
want "the way out ends with" $? 0
exit $BAD
