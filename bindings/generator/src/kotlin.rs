//! Keeps the phone's thread attached to the JVM.

const CALLBACK: &str =
    "object uniffiRustFutureContinuationCallbackImpl: UniffiRustFutureContinuationCallback {";

/// By default JNA attaches and detaches a native thread around each callback, which makes a new
/// Java thread for each call that completes. With this it detaches when the thread ends.
const STAY_ATTACHED: &str = r#"
    init {
        val daemonThatStays = com.sun.jna.CallbackThreadInitializer(true, false, "kinfold")
        Native.setCallbackThreadInitializer(this, daemonThatStays)
    }
"#;

pub fn amend(code: &str) -> String {
    assert!(code.contains(CALLBACK), "UniFFI's Kotlin has changed");
    code.replace(CALLBACK, &[CALLBACK, STAY_ATTACHED].concat())
}
