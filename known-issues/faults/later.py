"""Lets days pass for relays and phones. It needs root, `unshare` and `cc`."""

import os
import subprocess

import links
from links import D, K


def program_on(day):
    """The words that go before `kinfold` on that day. Phones use them from now on."""
    days = os.path.join(os.path.dirname(links.__file__), "days.bash")
    script = f"cd $(mktemp -d -p {D}); source {days}; declare -p DAYS_SO; declare -f on_day"
    text = subprocess.check_output(["bash", "-c", script], text=True)
    prefix, links.K = f"{D}/day-{day}", f"{D}/kinfold-{day}"
    text = text.replace("unshare", "exec unshare")
    for path, line in ((prefix, f'{text}on_day {day} "$@"'), (links.K, f'exec {prefix} {K} "$@"')):
        with open(path, "w") as file:
            file.write(f"#!/bin/bash\n{line}\n")
        os.chmod(path, 0o700)
    return prefix
