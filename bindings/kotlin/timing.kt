// Times saves and reads, as crates/kinfold-ffi/examples/timing.rs does through the library.
package timing

import java.nio.file.Files
import kinfold.*
import kotlin.time.measureTime
import kotlinx.coroutines.runBlocking

/** The size of a value, and how many are saved. */
val cases = listOf(256 to 3000, (16 shl 20) to 11)

/** It counts the JVM's compiler and collector too. */
fun cpuUs() = ProcessHandle.current().info().totalCpuDuration().get().toNanos() / 1000

suspend fun report(name: String, keys: List<Key>, call: suspend (Key) -> Unit) {
    val start = cpuUs()
    val times = keys.map { measureTime { call(it) } }.sorted()
    val median = times[keys.size / 2].inWholeMicroseconds
    println("$name: median $median us, CPU ${(cpuUs() - start) / keys.size} us")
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
        report("value $size B", keys) { check(phone.value(it, Scope.LATEST)?.size == size) }
    }
    phone.shutdown()
    check(home.toFile().deleteRecursively())
}
