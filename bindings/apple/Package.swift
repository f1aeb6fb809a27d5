// swift-tools-version:5.9
import PackageDescription

#if os(Linux)
// The linker must be told where libkinfold_ffi.so is.
let native = Target.systemLibrary(name: "KinfoldFFI", path: "KinfoldFFI.xcframework/ios-arm64/Headers/KinfoldFFI")
#else
let native = Target.binaryTarget(name: "KinfoldFFI", path: "KinfoldFFI.xcframework")
#endif

let package = Package(
    name: "Kinfold",
    platforms: [.iOS(.v15)],
    products: [.library(name: "Kinfold", targets: ["Kinfold"])],
    targets: [
        native,
        .target(
            name: "Kinfold",
            dependencies: ["KinfoldFFI"],
            resources: [.copy("PrivacyInfo.xcprivacy")],
            linkerSettings: [.linkedLibrary("kinfold_ffi", .when(platforms: [.linux]))]
        ),
    ]
)
