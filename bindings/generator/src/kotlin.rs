//! Keeps the phone's thread attached to the JVM, and makes cancelled calls safe.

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

const POLL: &str = r#"        do {
            val pollResult = suspendCancellableCoroutine<Byte> { continuation ->
                pollFunc(
                    rustFuture,
                    uniffiRustFutureContinuationCallbackImpl,
                    uniffiContinuationHandleMap.insert(continuation)
                )
            }
        } while (pollResult != UNIFFI_RUST_FUTURE_POLL_READY);
"#;

/// A call that is done returns its result even if the coroutine has been cancelled meanwhile. Or else
/// an event would be lost, or an open phone that nothing can ever close.
const POLL_TO_THE_END: &str = r#"        val isReady = AtomicBoolean(false)
        while (!isReady.get()) {
            try {
                suspendCancellableCoroutine<Unit> { continuation ->
                    val handle = uniffiContinuationHandleMap.insert { pollResult ->
                        isReady.set(pollResult == UNIFFI_RUST_FUTURE_POLL_READY)
                        continuation.resume(Unit)
                    }
                    pollFunc(rustFuture, uniffiRustFutureContinuationCallbackImpl, handle)
                }
            } catch (cancelled: kotlinx.coroutines.CancellationException) {
                if (!isReady.get()) throw cancelled
            }
        }
"#;

const WRITE: &str = "override suspend fun `write`(`bytes`: kotlin.ByteArray) {";

/// A `write` that is done, in a coroutine that is cancelled, ends its upload too: the app may never
/// learn that the bytes were taken.
const WRITE_OR_CANCEL: &str = r#"
        try {
            uniffiWrite(`bytes`)
            kotlin.coroutines.coroutineContext.ensureActive()
        } catch (error: Throwable) {
            `cancel`()
            throw error
        }
    }

    private suspend fun uniffiWrite(`bytes`: kotlin.ByteArray) {"#;

const NEXT: &str = "override suspend fun `next`() : Event? {";

/// `withTimeout` drops the result of a block that ends just too late. So an event is given again if
/// the coroutine that took it, or one around that, is cancelled before anyone asks for another.
const NEXT_OR_AGAIN: &str = r#"
        uniffiTurn.lock()
        try {
            val context = kotlin.coroutines.coroutineContext
            context.ensureActive()
            if (uniffiTakers.none { it.isCancelled }) {
                uniffiTakers = emptyList()
                uniffiTaken = uniffiNext()
            }
            @OptIn(kotlinx.coroutines.ExperimentalCoroutinesApi::class)
            uniffiTakers = generateSequence(context[kotlinx.coroutines.Job]) { it.parent }.toList()
            return uniffiTaken
        } finally {
            uniffiTurn.unlock()
        }
    }

    private val uniffiTurn = kotlinx.coroutines.sync.Mutex()
    private var uniffiTaken: Event? = null
    private var uniffiTakers = emptyList<kotlinx.coroutines.Job>()

    private suspend fun uniffiNext() : Event? {"#;

/// The app's `store` returns nothing, and Rust is told that it has returned.
const STORE: &str = "fun `store`(`blob`: kotlin.ByteArray)";
const CALL_STORE: &str = "FfiConverterByteArray.lift(`blob`),\n                )";

pub fn amend(code: &str) -> String {
    let changes = [
        (CALLBACK, &*[CALLBACK, STAY_ATTACHED].concat()),
        (POLL, POLL_TO_THE_END),
        ("UniffiHandleMap<CancellableContinuation<Byte>>", "UniffiHandleMap<(Byte) -> Unit>"),
        (".remove(data).resume(pollResult)", ".remove(data)(pollResult)"),
        ("kotlinx.coroutines.CancellableContinuation\n", "kotlinx.coroutines.ensureActive\n"),
        (WRITE, &[WRITE, WRITE_OR_CANCEL].concat()),
        (NEXT, &[NEXT, NEXT_OR_AGAIN].concat()),
        (&[STORE, ": kotlin.Boolean"].concat(), STORE),
        (CALL_STORE, &[CALL_STORE, "\n                true"].concat()),
    ];
    crate::replace_each(code, &changes)
}
