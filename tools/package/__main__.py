"""Builds the library for phones, into target/packages/. docs/apps.md says what each one needs."""

import argparse
import subprocess
import sys

from . import android, apple
from .native import Build, Unfit


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m tools.package", description=__doc__)
    parser.add_argument("platform", choices=["android", "apple"])
    parser.add_argument("--profile", default="release", help="cargo's profile")
    arguments = parser.parse_args()
    platform = android if arguments.platform == "android" else apple
    try:
        print(platform.package(Build(arguments.platform, arguments.profile)))
    except (Unfit, subprocess.CalledProcessError) as error:
        sys.exit(f"error: {error}")


main()
