// The whole story: create, invite, save, lose every device and two guardians, recover.
// Run it with `bindings/run swift story`, which starts the relays.

import Foundation
import Kinfold

let wake: TimeInterval = 20
let noteKey = Key(name: "note")
let photoKey = Key(name: "beach.jpg", context: "photos")

struct Failure: Error { let reason: String }

func check(_ holds: Bool, _ claim: String) throws {
    if !holds { throw Failure(reason: "not so: \(claim)") }
}

/// Opens a phone that is online only during `sync`.
func open(_ folder: URL, _ name: String) async throws -> Phone {
    let texts = ProcessInfo.processInfo.environment["KINFOLD_RELAYS", default: ""]
    let relays = texts.components(separatedBy: ",")
    let home = folder.appendingPathComponent(name).path
    // An app makes this key once, and keeps it in the Keychain.
    let key = Data((0..<32).map { _ in UInt8.random(in: .min ... .max) })
    return try await openPhone(
        options: PhoneOptions(home: home, name: name, relays: relays, online: false, vaultKey: key))
}

/// Wakes one phone at a time until `done`. No two are ever online together.
func takeTurns(_ phones: [Phone], until done: () async throws -> Bool) async throws {
    for _ in 0..<20 {
        for phone in phones { _ = try await phone.sync(atMost: wake) }
        if try await done() { return }
    }
    throw Failure(reason: "20 turns were not enough")
}

/// The texts go from phone to phone by hand: as a message, or a QR code.
func seatGuardians(_ owner: Phone, _ guardians: [Phone]) async throws -> IdentityId {
    let invitation = try await owner.invite(role: .guardian)
    for guardian in guardians {
        let acceptance = try await guardian.accept(invitation: invitation.text)
        let admitted = try await owner.admit(acceptance: acceptance.text)
        try check(admitted.code == acceptance.code, "both people see one code")
    }
    return try await owner.found(holders: Holders(guardians: guardians.map { $0.key() }))
}

/// Until guardians have joined, only a backup and its printed key outlast the phone.
func loseDraft(_ folder: URL) async throws -> Phone {
    let draft = try await open(folder, "Ada's first phone")
    _ = try await draft.createIdentity()
    _ = try await draft.put(key: Key(name: "first"), value: Data("from the first minute".utf8))
    let key = try newBackupKey()
    let file = folder.appendingPathComponent("draft.backup").path
    _ = try await draft.backup(key: key, path: file)
    try await draft.shutdown()
    let phone = try await open(folder, "Ada")
    try check(await phone.restore(key: key.lowercased(), path: file).values == 1, "it is back")
    return phone
}

/// The ward's app tells that this is the same person's new phone, with no call.
func guardAgain(_ phone: Phone, _ ward: Phone) async throws {
    let acceptance = try await phone.accept(invitation: phone.wards()[0].text)
    try await takeTurns([phone, ward]) {
        try await ward.samePerson(acceptance: acceptance.text)?.name == "Ada"
    }
}

func saveInPieces(_ phone: Phone, _ key: Key, _ value: Data) async throws -> SaveId {
    let upload = try await phone.beginPut(key: key)
    for start in stride(from: 0, to: value.count, by: 1 << 20) {
        try await upload.write(bytes: value.subdata(in: start..<min(start + 1 << 20, value.count)))
    }
    return try await upload.finish()
}

func readInPieces(_ phone: Phone, _ key: Key) async throws -> Data? {
    guard let version = try await phone.get(key: key, scope: .settled).first else { return nil }
    var (value, index) = (Data(), UInt64(0))
    while let piece = try await phone.readChunk(version: version, index: index) {
        value += piece
        index += 1
    }
    return value
}

/// No device and no recovery finds the value under both names, or under neither.
func renameValue(_ phone: Phone, _ old: Key, to new: Key) async throws -> SaveId {
    let token = try await phone.changes().token
    let version = try await phone.get(key: old, scope: .latest)[0]
    let upload = try await phone.beginPutIf(key: new, replaces: [])
    var index: UInt64 = 0
    while let piece = try await phone.readChunk(version: version, index: index) {
        try await upload.write(bytes: piece)
        index += 1
    }
    let saves = try await phone.apply(
        changes: [.putUpload(upload: upload), .delete(key: old)],
        expected: [Expected(key: old, saves: [version.save])])
    try check(await phone.changes(since: token).keys == [old, new], "both names have changed")
    let pending = try await phone.listPending(context: new.context)
    try check(pending.entries.map { $0.versions.count } == [0, 1], "both are pending")
    return saves[0]
}

func approve(_ guardian: Phone, _ recovery: Recovery) async throws {
    let asked = try await guardian.handRequest(request: recovery.request)
    for question in try await guardian.questions() where question.id == asked {
        try check(question.code == recovery.code, "both people see one code")
        try await guardian.approve(journal: question.journal, question: question.id)
    }
}

func move(_ old: Phone, to new: Phone) async throws {
    try await old.moveOut(request: new.requestMove().text)
    var index: UInt64 = 0
    while let page = try await old.parcelPage(index: index) {
        _ = try await new.moveIn(page: page)
        index += 1
    }
    // Up to here `old.moveCancel()` would undo the move.
    let key = try await old.moveFinish(receipt: new.moveReceipt().text)
    try await new.moveUnlock(key: key)
    try check(await new.situation() == .inUse, "the new phone carries on")
    try await old.shutdown()
}

func story(_ folder: URL) async throws {
    let owner = try await loseDraft(folder)
    var guardians: [Phone] = []
    for name in ["Ben", "Cy", "Di", "Eve", "Flo"] { guardians.append(try await open(folder, name)) }
    let journal = try await owner.ownJournal()!
    try await owner.setPushToken(token: .apns(token: Data(count: 32)))
    try check(await owner.pushStatus().provider == .apns, "the token is kept")
    try await owner.removePushToken()
    try check(await owner.pushStatus().provider == nil, "the token is gone")
    let watcher = owner.watch()
    let words = Data("saved before any guardian accepted".utf8)
    let note = try await owner.put(key: noteKey, value: words)
    try check(await owner.waitAcknowledged(save: note, atMost: 0) == .pending, "it is pending")
    while let event = await watcher.next(), event != .changed(keys: [noteKey]) {}

    let identity = try await seatGuardians(owner, guardians)
    _ = try await guardians[4].createIdentity()  // Ada guards Flo in turn.
    _ = try await seatGuardians(guardians[4], [owner] + guardians.prefix(4))
    let picture = Data((0..<3_000_000).map { UInt8($0 % 251) })
    let unnamed = Key(name: "IMG_1.jpg", context: "photos")
    _ = try await saveInPieces(owner, unnamed, picture)
    let photo = try await renameValue(owner, unnamed, to: photoKey)
    for save in [note, photo] {
        try await takeTurns([owner] + guardians) {
            try await owner.saveState(save: save) == .acknowledged
        }
    }
    print("identity \(identity.prefix(8)): a note and a photo are acknowledged")

    for (name, lost) in [("Ada", owner), ("Ben", guardians[0]), ("Cy", guardians[1])] {
        try await lost.shutdown()
        try FileManager.default.removeItem(at: folder.appendingPathComponent(name))
    }
    let moved = try await open(folder, "Flo's new phone")
    try await move(guardians[4], to: moved)
    let left = [guardians[2], guardians[3], moved]
    print("the owner's phone and two guardians are gone")

    let phone = try await open(folder, "Ada's new phone")
    let recovery = try await phone.recover(link: left[0].recoveryLink(journal: journal).text)
    for guardian in left.prefix(2) { try await approve(guardian, recovery) }
    try await takeTurns(left + [phone]) { try await phone.recoveryProgress().approvals == 2 }
    let holdups = try await phone.waitsFor(id: recovery.id)
    try check(holdups.map { $0.step } == [.yes] && holdups[0].needed == 1, "it waits for one yes")
    do {
        _ = try await phone.get(key: noteKey, scope: .latest)
        throw Failure(reason: "two guardians were enough to read")
    } catch KinfoldError.Recovering(let progress) {
        print("reads are refused at \(progress.approvals) of \(progress.threshold)")
    }

    try await approve(left[2], recovery)
    try await takeTurns(left + [phone]) {
        try await phone.waitOperation(id: recovery.id, atMost: 0) == .done
    }
    try check(await phone.status(journal: journal).identity == identity, "it is the same identity")
    try check(await readInPieces(phone, noteKey) == words, "the note is back")
    try check(await readInPieces(phone, photoKey) == picture, "the photo is back")
    print("three guardians restored the identity, the note and the photo")
    try await guardAgain(phone, moved)
    for survivor in left + [phone] { try await survivor.shutdown() }
}

let folder = FileManager.default.temporaryDirectory.appendingPathComponent(UUID().uuidString)
try await story(folder)
try FileManager.default.removeItem(at: folder)
