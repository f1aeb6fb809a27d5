// A cancelled coroutine loses nothing that a call has done, and a watcher keeps its phone.
// Run it with `bindings/run kotlin cancelling`.
package cancelling

import java.nio.file.Files
import java.nio.file.Path
import kinfold.*
import kotlinx.coroutines.*

/** Makes [call] in a coroutine that has been cancelled. There is no result if it throws. */
suspend fun <T> whenCancelled(call: suspend () -> T): T? {
    var result: T? = null
    coroutineScope {
        launch {
            cancel()
            result = call()
        }
    }
    return result
}

fun main(): Unit = runBlocking {
    val home = Files.createTempDirectory(Path.of("."), "ada").toString()
    val phone = openPhone(PhoneOptions(home, "Ada", listOf(), online = false))
    phone.createIdentity()

    val watcher = phone.watch()
    phone.put(Key("note"), byteArrayOf(1))
    check(whenCancelled { watcher.next() } == null)
    // This is what becomes of a `withTimeout` whose time ends between `next` and the end of its block.
    launch {
        watcher.next()
        cancel()
    }.join()
    // The same with a scope inside it, which ends well.
    launch {
        coroutineScope { check(watcher.next() is Event.Changed) { "an event was dropped" } }
        cancel()
    }.join()
    check(withTimeout(60_000) { watcher.next() } is Event.Changed) { "an event was dropped" }
    while (withTimeoutOrNull(100) { check(watcher.next() !is Event.Changed) } != null) continue

    val upload = phone.beginPut(Key("photo"))
    check(whenCancelled { upload.write(byteArrayOf(1)) } == null)
    check(runCatching { upload.finish() }.exceptionOrNull() is KinfoldException.Invalid)

    // This is what the garbage collector does to a phone that the app no longer names.
    val later = phone.watch()
    phone.destroy()
    check(withTimeoutOrNull(500) { later.next() ?: error("the phone has closed") } == null)
    println("cancelled calls lost nothing")
}
