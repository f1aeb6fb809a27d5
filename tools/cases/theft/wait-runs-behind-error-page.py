#!/usr/bin/env python3
# A recovery's wait stands still while an error page answers in place of every relay, and the guardians keep dialling.
from waiting import *

recover_amid("hangs up" if CONTROL else "error page", "20s", 15)
