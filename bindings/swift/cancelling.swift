// A cancelled task ends its call, and loses nothing. Run it with `bindings/run swift cancelling`.
import Foundation
import Kinfold

/// Makes `call` in a task that has been cancelled.
func whenCancelled<T: Sendable>(_ call: @escaping @Sendable () async throws -> T) async throws -> T {
    try await Task {
        withUnsafeCurrentTask { $0?.cancel() }
        return try await call()
    }.value
}

func expectCancellation(_ call: () async throws -> Void) async {
    do { try await call() } catch {
        return precondition(error is CancellationError, "\(error)")
    }
    preconditionFailure("the call went on")
}

let options = PhoneOptions(home: "cancelling", name: "Ada", relays: [], online: false, lockWait: 0)
let phone = try await openPhone(options: options)
_ = try await phone.createIdentity()

// With no guardians, only the cancel can end this wait.
let watcher = phone.watch()
let save = try await phone.put(key: Key(name: "note"), value: Data([1]))
for round in 0..<200 as Range<UInt64> {
    let waiting = Task { try await phone.waitAcknowledged(save: save, atMost: 86_400) }
    try await Task.sleep(nanoseconds: round * 10_000)
    waiting.cancel()
    await expectCancellation { _ = try await waiting.value }
}

let untaken = try await whenCancelled { await watcher.next() }
precondition(untaken == nil)
guard case .changed = await watcher.next() else { preconditionFailure("an event was dropped") }

let upload = try await phone.beginPut(key: Key(name: "photo"))
await expectCancellation { try await whenCancelled { try await upload.write(bytes: Data([1])) } }
let shortened = try? await upload.finish()
precondition(shortened == nil, "a value was saved without its last bytes")

// A background task whose time has run out still lets go of the home.
try await whenCancelled { try await phone.suspend() }
try await openPhone(options: options).shutdown()
try await phone.resume()
try await whenCancelled { try await phone.shutdown() }
print("cancelled calls ended, and lost nothing")
