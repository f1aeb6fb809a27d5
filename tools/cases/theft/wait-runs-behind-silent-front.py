#!/usr/bin/env python3
# A recovery's wait stands still while no relay answers, though each wake ends before a dial has failed.
from waiting import *

recover_amid("hangs up" if CONTROL else "silent", "2s", 15)
