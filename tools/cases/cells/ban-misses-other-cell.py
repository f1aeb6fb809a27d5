#!/usr/bin/env python3
"""`ban` on any relay of a service bans the journal, or fails."""

import sys

from cell import ban, becomes, becomes_whole, found_family, init, journal_of, partition_of, start
from links import CONTROL, need, wake

start(*init(cells=2))
need(becomes_whole(), "the cells are whole")
found_family()
own = partition_of(journal_of("ann")) // 512
if ban(f"a{own if CONTROL else 1 - own}", "ann") and not becomes(lambda: wake("ann") == [4], 15):
    sys.exit("the journal is said to be banned, and is served")
