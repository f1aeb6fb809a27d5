#!/bin/bash
# A device that has slept for months must catch up through relays that its journal's commits and statements alone fill.
# The seed's relays have 64 KiB. A change of the simulator's draws can hide the bug: then find another such seed.
if [ "${CONTROL:-}" = 1 ]; then seed=5100094; else seed=5100095; fi
exec "$1" fleet hostile --kind consent --seeds $seed
