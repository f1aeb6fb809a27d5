#!/usr/bin/env python3
# An acknowledged value keeps a name (P1, P402), if the owner discards half of a swap that the first release with batches wrote, while another device completes it.
import os

from removedbatch import discard, judge, leave_orphans

leave_orphans(
    "--put index 1 --put will A --put will2 precious",
    {"laptop": os.environ["KINFOLD_090"], "tablet": os.environ["KINFOLD_CELLS"]},
    others=[("will2", "A")],
)
discard()
judge(is_online=False)
