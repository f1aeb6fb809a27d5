"""Compiles the native library for another platform, and generates its bindings."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
BINDINGS = ROOT / "bindings"
TARGET = ROOT / os.environ.get("CARGO_TARGET_DIR", "target")

# All that the C in the dependencies takes from a platform's headers.
HEADERS = {
    "string.h": "#include <stddef.h>\n"
    "void *memcpy(void *, const void *, size_t);\n"
    "void *memset(void *, int, size_t);\n",
    "assert.h": "#define assert(condition) ((condition) ? (void)0 : __builtin_trap())\n",
    "stdlib.h": "",
    "TargetConditionals.h": "",
}


class Unfit(Exception):
    """A tool is missing, or the result breaks a platform's rule."""


class Build:
    """One platform's build, with an empty scratch folder and the environment of its tools."""

    def __init__(self, platform: str, profile: str) -> None:
        self.profile = profile
        self.target = TARGET / "cross" / platform
        self.scratch = emptied(self.target / "scratch")
        self.out = emptied(TARGET / "packages" / platform)
        self.environment = dict(os.environ)
        self.cargo_flags: list[str] = []

    def run(self, *command: str | Path) -> str:
        """Runs a tool in the repository, and returns what it printed."""
        if not shutil.which(command[0]):
            raise Unfit(f"{command[0]} is missing: docs/apps.md says how to install it")
        return subprocess.check_output(command, cwd=ROOT, env=self.environment, text=True)

    def do_without(self, kit: str) -> None:
        """Takes a plain clang in place of the platform's kit, and builds Rust's own library too."""
        print(
            f"{kit} is not installed, so this build is for checks: do not ship it", file=sys.stderr
        )
        headers = self.scratch / "include"
        headers.mkdir()
        for name, text in HEADERS.items():
            (headers / name).write_text(text)
        self.cargo_flags = ["-Zbuild-std"]
        self.environment |= {
            "RUSTC_BOOTSTRAP": "1",
            "TARGET_CC": "clang",
            "TARGET_AR": "llvm-ar",
            "TARGET_CFLAGS": f"-ffreestanding -nostdlibinc -isystem '{headers}'",
            "CC_SHELL_ESCAPED_FLAGS": "1",
        }

    def compile(self, triple: str, kind: str, *rustc_flags: str) -> Path:
        """Builds the library without the relay, as a `cdylib` or a `staticlib`."""
        self.run(
            *("cargo", "rustc", "--quiet", "--locked", "--package=kinfold-ffi", "--lib"),
            *(f"--profile={self.profile}", f"--target={triple}", f"--target-dir={self.target}"),
            *(f"--crate-type={kind}", *self.cargo_flags, "--", *rustc_flags),
        )
        folder = self.target / triple / ("debug" if self.profile == "dev" else self.profile)
        return folder / ("libkinfold_ffi.so" if kind == "cdylib" else "libkinfold_ffi.a")

    def generate(self, language: str, library: Path) -> None:
        """Writes the bindings of a library that still has its symbols into the scratch folder."""
        subprocess.run([BINDINGS / "generate", language, library, self.scratch], check=True)


def emptied(folder: Path) -> Path:
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    return folder
