"""The Android archive: Kotlin classes, R8 rules, and a library for phones and for emulators."""

import os
import re
import shutil
from pathlib import Path

from .native import BINDINGS, Build, Unfit

ABIS = {"arm64-v8a": "aarch64-linux-android", "x86_64": "x86_64-linux-android"}
PAGE_BYTES = 16384
SYSTEM_LIBRARIES = ["c", "m", "dl", "log"]


def package(build: Build) -> Path:
    archive = shutil.copytree(BINDINGS / "android", build.scratch / "archive")
    (api,) = re.findall(r'minSdkVersion="(\d+)"', (archive / "AndroidManifest.xml").read_text())
    ndk = ndk_tools()
    if not ndk:
        build.do_without("The NDK")
    tools = ndk or Path()
    for abi, triple in ABIS.items():
        link = [f"--target={triple}{api}", f"-Wl,-z,max-page-size={PAGE_BYTES}"]
        if ndk:
            build.environment["TARGET_CC"] = str(ndk / f"{triple}{api}-clang")
            build.environment["TARGET_AR"] = str(ndk / "llvm-ar")
        else:
            link += empty_system(build, triple)
        flags = [f"-Clinker={tools / 'clang'}", *(f"-Clink-arg={it}" for it in link)]
        library = build.compile(triple, "cdylib", *flags)
        shipped = archive / "jni" / abi / library.name
        shipped.parent.mkdir(parents=True)
        build.run(tools / "llvm-strip", library, "-o", shipped)
        check_pages(build.run(tools / "llvm-readelf", "--program-headers", shipped))
    build.generate("kotlin", library)
    build.run(BINDINGS / "kotlinc", "-d", archive / "classes.jar", build.scratch / "kinfold")
    (archive / "R.txt").touch()
    zipped = Path(shutil.make_archive(str(archive), "zip", archive))
    return zipped.rename(build.out / "kinfold.aar")


def ndk_tools() -> Path | None:
    """The compilers of the NDK that ANDROID_NDK_HOME names, or else of the newest in the SDK."""
    tools = "toolchains/llvm/prebuilt/*/bin"
    if named := os.environ.get("ANDROID_NDK_HOME"):
        if found := next(Path(named).glob(tools), None):
            return found
        raise Unfit(f"ANDROID_NDK_HOME is {named}, which has no {tools}")
    sdk = os.environ.get("ANDROID_HOME")
    return max(Path(sdk).glob(f"ndk/*/{tools}"), default=None) if sdk else None


def empty_system(build: Build, triple: str) -> list[str]:
    """Makes system libraries that have only their names, and returns the flags that link them."""
    folder = build.scratch / triple
    folder.mkdir()
    flags = ["-fuse-ld=lld", "-nostdlib"]
    for name in (f"lib{it}.so" for it in SYSTEM_LIBRARIES):
        shared = ["-shared", f"-Wl,-soname,{name}", "-xc", os.devnull]
        build.run("clang", f"--target={triple}", *flags, *shared, "-o", folder / name)
    build.run("llvm-ar", "rc", folder / "libunwind.a")
    return [*flags, f"-L{folder}", "-Wl,--no-as-needed", *(f"-l{it}" for it in SYSTEM_LIBRARIES)]


def check_pages(program_headers: str) -> None:
    alignments = re.findall(r"^ *LOAD .* (\w+)$", program_headers, re.MULTILINE)
    if not alignments or any(int(it, 16) % PAGE_BYTES for it in alignments):
        raise Unfit(f"the library would not load with 16 KB pages: it is aligned to {alignments}")
