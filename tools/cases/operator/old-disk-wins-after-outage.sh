#!/bin/bash
# If all sites restart and only the primary has an old disk, no confirmed upload is lost.
OUTAGE=1 exec "$(dirname "$0")/primary-with-old-disk-rewinds-standbys.sh" "$@"
