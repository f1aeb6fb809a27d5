// Times saves and reads, as crates/kinfold-ffi/examples/timing.rs does through the library.
package timing

import java.nio.file.Files
import kinfold.*
import kotlin.time.measureTime
import kotlinx.coroutines.runBlocking

/** The size of a value, and how many are saved. */
val cases = listOf(256 to 3000, (16 shl 20) to 11)

suspend fun report(name: String, keys: List<Key>, call: suspend (Key) -> Unit) {
    val times = keys.map { measureTime { call(it) } }.sorted()
    println("$name: median ${times[times.size / 2].inWholeMicroseconds} us")
}

fun main() = runBlocking {
    val home = Files.createTempDirectory("kinfold")
    val phone = openPhone(PhoneOptions(home.toString(), name = "", relays = emptyList()))
    phone.createIdentity()
    for ((size, count) in cases) {
        val value = ByteArray(size) { 7 }
        val keys = List(count) { Key("$size/$it") }
        report("save $size B", keys) { phone.put(it, value) }
        report("read $size B", keys) {
            check(phone.read(phone.get(it, Scope.LATEST).first()).size == size)
        }
    }
    phone.shutdown()
    check(home.toFile().deleteRecursively())
}
