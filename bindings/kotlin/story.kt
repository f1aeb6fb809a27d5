// The whole story: create, invite, save, change phones, lose every device and two guardians, recover.
// Run it with `bindings/run kotlin story`, which starts the relays.
package story

import java.io.ByteArrayOutputStream
import java.io.InputStream
import java.nio.file.Files
import java.nio.file.Path
import java.security.SecureRandom
import java.time.Duration
import kinfold.*
import kotlin.random.Random
import kotlinx.coroutines.flow.Flow
import kotlinx.coroutines.flow.filterIsInstance
import kotlinx.coroutines.flow.first
import kotlinx.coroutines.flow.flow
import kotlinx.coroutines.runBlocking

val wake: Duration = Duration.ofSeconds(20)
val noteKey = Key("note")
val photoKey = Key("beach.jpg", context = "photos")

/** Opens a phone that is online only during `sync`. */
suspend fun open(folder: Path, name: String): Phone {
    val home = Files.createDirectories(folder.resolve(name))
    val relays = System.getenv("KINFOLD_RELAYS").split(",")
    // An app makes this key once, and keeps it under a Keystore key.
    val key = ByteArray(32).also { SecureRandom().nextBytes(it) }
    return openPhone(PhoneOptions(home.toString(), name, relays, online = false, vaultKey = key))
}

/** Wakes one phone at a time until [done]. No two are ever online together. */
suspend fun takeTurns(phones: List<Phone>, done: suspend () -> Boolean) {
    repeat(20) {
        phones.forEach { it.sync(wake) }
        if (done()) return
    }
    error("20 turns were not enough")
}

fun Watcher.events(): Flow<Event> = flow { while (true) emit(next() ?: break) }

/** The texts go from phone to phone by hand: as a message, or a QR code. */
suspend fun seatGuardians(owner: Phone, guardians: List<Phone>): IdentityId {
    val invitation = owner.invite(Role.GUARDIAN)
    for (guardian in guardians) {
        val acceptance = guardian.accept(invitation.text)
        // The two people compare the code by voice.
        check(owner.admit(acceptance.text).code == acceptance.code)
    }
    return owner.found(Holders(guardians.map { it.key() }))
}

/** Until guardians have joined, only a backup and its printed key outlast the phone. */
suspend fun loseDraft(folder: Path): Phone {
    val draft = open(folder, "Ada's first phone")
    draft.createIdentity()
    draft.put(Key("first"), "from the first minute".toByteArray())
    val (key, file) = newBackupKey() to folder.resolve("draft.backup").toString()
    draft.backup(key, file)
    draft.shutdown()
    return open(folder, "Ada").also { check(it.restore(key.lowercase(), file).values == 1UL) }
}

/** The ward's app tells that this is the same person's new phone, with no call. */
suspend fun guardAgain(phone: Phone, ward: Phone) {
    val acceptance = phone.accept(phone.wards().single().text)
    takeTurns(listOf(phone, ward)) { ward.samePerson(acceptance.text)?.name == "Ada" }
}

suspend fun Phone.saveInPieces(key: Key, source: InputStream): SaveId =
    beginPut(key).use { upload ->
        generateSequence { source.readNBytes(1 shl 20) }
            .takeWhile { it.isNotEmpty() }
            .forEach { upload.write(it) }
        upload.finish()
    }

suspend fun Phone.readInPieces(key: Key): ByteArray {
    val version = get(key, Scope.SETTLED).single()
    val value = ByteArrayOutputStream()
    var index = 0UL
    while (true) value.write(readChunk(version, index++) ?: return value.toByteArray())
}

/** No device and no recovery finds the value under both names, or under neither. */
suspend fun Phone.rename(old: Key, new: Key): SaveId {
    val token = changes().token
    val version = get(old, Scope.LATEST).single()
    val saves = beginPutIf(new, emptyList()).use { upload ->
        var index = 0UL
        while (true) upload.write(readChunk(version, index++) ?: break)
        apply(listOf(Edit.PutUpload(upload), Edit.Delete(old)), listOf(Expected(old, listOf(version.save))))
    }
    check(changes(token).keys == listOf(old, new))
    check(listPending(new.context).entries.map { it.versions.size } == listOf(0, 1))
    return saves[0]
}

suspend fun approve(guardian: Phone, recovery: Recovery) {
    val asked = guardian.handRequest(recovery.request)
    val question = guardian.questions().single { it.id == asked }
    // The two people compare the code by voice.
    check(question.subject is Subject.Recovery && question.code == recovery.code)
    guardian.approve(question.journal, question.id)
}

/** The request goes by hand, and the pages over any link that the app has between the phones. */
suspend fun move(old: Phone, new: Phone): Phone {
    val request = new.requestMove()
    // The user compares the code.
    check(parseMoveRequest(request.text).code == request.code)
    old.moveOut(request.text)
    var index = 0UL
    while (true) new.moveIn(old.parcelPage(index++) ?: break)
    // Up to here `old.moveCancel()` would undo the move.
    new.moveUnlock(old.moveFinish(new.moveReceipt().text))
    check(old.situation() is Situation.MovedOut && new.situation() is Situation.InUse)
    old.shutdown()
    return new
}

suspend fun story(folder: Path) {
    val owner = loseDraft(folder)
    val guardians = listOf("Ben", "Cy", "Di", "Eve", "Flo").map { open(folder, it) }
    val journal = checkNotNull(owner.ownJournal())
    owner.setPushToken(PushToken.Apns(ByteArray(32)))
    check(owner.pushStatus().provider == PushProvider.APNS)
    owner.removePushToken()
    check(owner.pushStatus().provider == null)
    val watcher = owner.watch()
    val words = "saved before any guardian accepted".toByteArray()
    val note = owner.put(noteKey, words)
    check(owner.waitAcknowledged(note, Duration.ZERO) == SaveState.PENDING)
    check(watcher.events().filterIsInstance<Event.Changed>().first().keys == listOf(noteKey))
    check(runCatching { owner.admit("a typo") }.exceptionOrNull() is KinfoldException.Invalid)

    val identity = seatGuardians(owner, guardians)
    guardians[4].createIdentity() // Ada guards Flo in turn.
    seatGuardians(guardians[4], guardians.take(4) + owner)
    val picture = Random.nextBytes(3_000_000)
    val unnamed = Key("IMG_1.jpg", context = "photos")
    owner.saveInPieces(unnamed, picture.inputStream())
    val photo = owner.rename(unnamed, photoKey)
    takeTurns(listOf(owner) + guardians) {
        listOf(note, photo).all { owner.saveState(it) == SaveState.ACKNOWLEDGED }
    }
    println("identity ${identity.take(8)}: a note and a photo are acknowledged")

    val left = guardians.drop(2).mapIndexed { index, old -> move(old, open(folder, "new $index")) }
    println("three guardians changed phones")

    (guardians.take(2) + owner).forEach { it.shutdown() }
    println("the owner's phone and two guardians are gone")

    // A backup brings the home back, and not its vault key.
    folder.resolve("Ada").toFile().copyRecursively(folder.resolve("Ada's new phone").toFile())
    val phone = open(folder, "Ada's new phone")
    check(phone.situation() == Situation.Restored(identity))
    val recovery = phone.recover(left[0].recoveryLink(journal).text)
    left.take(2).forEach { approve(it, recovery) }
    takeTurns(left + phone) { phone.recoveryProgress().approvals == 2UL }
    check(phone.waitsFor(recovery.id).single().let { it.step == HoldupStep.YES && it.needed == 1UL })
    try {
        phone.get(noteKey, Scope.LATEST)
        error("two guardians were enough to read")
    } catch (refusal: KinfoldException.Recovering) {
        println("reads are refused at ${refusal.progress.approvals} of ${refusal.progress.threshold}")
    }

    approve(left[2], recovery)
    takeTurns(left + phone) { phone.waitOperation(recovery.id, Duration.ZERO) is OperationState.Done }
    check(phone.status(journal).identity == identity)
    check(phone.readInPieces(noteKey).contentEquals(words))
    check(phone.readInPieces(photoKey).contentEquals(picture))
    println("three guardians restored the identity, the note and the photo")
    guardAgain(phone, left[2])

    phone.shutdown()
    left.forEach { it.shutdown() }
}

fun main() {
    val folder = Files.createTempDirectory("kinfold")
    try {
        runBlocking { story(folder) }
    } finally {
        folder.toFile().deleteRecursively()
    }
}
