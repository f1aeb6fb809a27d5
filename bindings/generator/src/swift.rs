//! Has a cancelled task end its call.

use crate::{pattern, replace_each};

const POLL: &str = "    var pollResult: Int8;\n";

/// The polling has a task of its own. Rust resumes it under a lock that cancelling also takes, and Swift
/// cancels under a lock of the caller's task that resuming it would take.
const BEGIN_POLLING: &str = "    try Task.checkCancellation()
    let polling = Task {
";

const POLLED: &str = "    } while pollResult != UNIFFI_RUST_FUTURE_POLL_READY\n";

/// A call that is done returns its result even if the task has been cancelled meanwhile.
const AWAIT_POLLING: &str = "    }
    await withTaskCancellationHandler { await polling.value } onCancel: { cancelFunc(rustFuture) }
";

const WRITE: &str = "open func write(bytes: Data)async throws   {";

/// Rust never hears of a `write` that is cancelled before its first poll.
const WRITE_OR_CANCEL: &str = "
    do { try await uniffiWrite(bytes: bytes) } catch { cancel(); throw error }
}

private func uniffiWrite(bytes: Data) async throws {";

/// An app makes these calls because its time has run out, so they must finish in a cancelled task.
const LETTING_GO: &str = r"open func (disconnect|suspend|shutdown)\(\)async throws +\{";
const TO_THE_END: &str = "$0
    try await Task { try await self.uniffi_$1() }.value
}

private func uniffi_$1() async throws {";

const STORE_ARGUMENT: &str = "blob: try FfiConverterData.lift(blob)\n                )";

pub fn amend(code: &str) -> String {
    assert!(pattern(LETTING_GO).find_iter(code).count() == 3, "UniFFI's Swift has changed");
    let code = pattern(LETTING_GO).replace_all(code, TO_THE_END);
    let code = pattern(r"freeFunc: (\w+_future)_free_(\w+),")
        .replace_all(&code, "$0 cancelFunc: ${1}_cancel_$2,");
    let changes = [
        ("    pollFunc: (UInt64,", "    pollFunc: @convention(c) (UInt64,"),
        ("    liftFunc: (F)", "    cancelFunc: @convention(c) (UInt64) -> (),\n    liftFunc: (F)"),
        (POLL, &[BEGIN_POLLING, POLL].concat()),
        (POLLED, &[POLLED, AWAIT_POLLING].concat()),
        (r#"fatalError("Cancellation not supported yet")"#, "throw CancellationError()"),
        // Only a watcher's `next` cannot throw. It gives nil, as a cancelled `AsyncStream` does.
        ("try!  await", "try? await"),
        (WRITE, &[WRITE, WRITE_OR_CANCEL].concat()),
        // The app's `store` returns nothing, and Rust is told that it has returned.
        ("func store(blob: Data) throws  -> Bool", "func store(blob: Data) throws"),
        ("return try uniffiObj.store(", "try uniffiObj.store("),
        (STORE_ARGUMENT, &[STORE_ARGUMENT, "\n                return true"].concat()),
    ];
    replace_each(&code, &changes)
}
