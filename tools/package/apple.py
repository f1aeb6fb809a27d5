"""The Swift package: its source, its privacy manifest, and a library for phones and the simulator."""

import plistlib
import shutil
from pathlib import Path

from .native import BINDINGS, Build, Unfit

SOURCES = BINDINGS / "apple"
IOS = "15.0"
SLICES = {"ios-arm64": "aarch64-apple-ios", "ios-arm64-simulator": "aarch64-apple-ios-sim"}
# The App Store refuses an app that imports one of these, unless a privacy manifest gives a reason.
NEED_A_REASON = {
    "FileTimestamp": ["stat", "fstat", "fstatat", "lstat", "getattrlist", "fgetattrlist"],
    "DiskSpace": ["statfs", "fstatfs", "statvfs", "fstatvfs", "getattrlist", "fgetattrlist"],
    "SystemBootTime": ["mach_absolute_time"],
}


def package(build: Build) -> Path:
    folder = build.out / "Kinfold"
    framework, source = folder / "KinfoldFFI.xcframework", folder / "Sources" / "Kinfold"
    build.environment["IPHONEOS_DEPLOYMENT_TARGET"] = IOS
    has_xcode = shutil.which("xcodebuild")
    if not has_xcode:
        build.do_without("Xcode")
        build.environment["SDKROOT"] = str(build.scratch)
    for name, triple in SLICES.items():
        library = build.compile(triple, "staticlib")
        build.generate("swift", library)
        # In a folder of their own, since Xcode puts the headers of all such libraries together.
        headers = framework / name / "Headers" / "KinfoldFFI"
        headers.mkdir(parents=True)
        shutil.copy(build.scratch / "KinfoldFFI.h", headers)
        shutil.copy(SOURCES / "module.modulemap", headers)
        shutil.copy(library, framework / name)
    info = {
        "AvailableLibraries": [describe(name, library) for name in SLICES],
        "CFBundlePackageType": "XFWK",
        "XCFrameworkFormatVersion": "1.0",
    }
    (framework / "Info.plist").write_bytes(plistlib.dumps(info))
    if not has_xcode:
        check_reasons(imports(build, framework / "ios-arm64" / library.name))
    source.mkdir(parents=True)
    shutil.copy(build.scratch / "Kinfold.swift", source)
    shutil.copy(SOURCES / "PrivacyInfo.xcprivacy", source)
    shutil.copy(SOURCES / "Package.swift", folder)
    return folder


def describe(name: str, library: Path) -> dict[str, object]:
    variant = {"SupportedPlatformVariant": "simulator"} if name.endswith("simulator") else {}
    return {
        "LibraryIdentifier": name,
        "LibraryPath": library.name,
        "HeadersPath": "Headers",
        "SupportedArchitectures": ["arm64"],
        "SupportedPlatform": "ios",
        **variant,
    }


def imports(build: Build, library: Path) -> list[str]:
    """What an app that makes all of the library's calls needs from the system."""
    linked = build.scratch / "linked.dylib"
    build.run(
        *("ld64.lld", "-dylib", "-arch", "arm64", "-platform_version", "ios", IOS, IOS),
        *("-exported_symbol", "_uniffi_kinfold_*", "-exported_symbol", "_ffi_kinfold_*"),
        *("-undefined", "dynamic_lookup", "-dead_strip", "-force_load", library, "-o", linked),
    )
    return build.run("llvm-nm", "--undefined-only", linked).split()


def check_reasons(imports: list[str]) -> None:
    manifest = plistlib.loads((SOURCES / "PrivacyInfo.xcprivacy").read_bytes())
    given = {it["NSPrivacyAccessedAPIType"] for it in manifest["NSPrivacyAccessedAPITypes"]}
    needed = {
        f"NSPrivacyAccessedAPICategory{category}"
        for category, calls in NEED_A_REASON.items()
        if any(f"_{call}" in imports for call in calls)
    }
    if given != needed:
        raise Unfit(f"the privacy manifest names {sorted(given)}, and must name {sorted(needed)}")
