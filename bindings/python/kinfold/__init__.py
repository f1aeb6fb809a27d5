"""Identity journals held by friends, with threshold recovery. Start with `open_phone`."""

from ._generated.kinfold import *
