package vault

import java.nio.channels.FileChannel
import java.nio.file.Files
import java.nio.file.NoSuchFileException
import java.nio.file.Path
import java.nio.file.StandardCopyOption.ATOMIC_MOVE
import java.nio.file.StandardOpenOption.WRITE
import javax.crypto.Cipher
import javax.crypto.SecretKey
import javax.crypto.spec.GCMParameterSpec
import kinfold.StoredVault
import kinfold.Vault

/**
 * A vault in one file, encrypted under a key that the platform guards.
 *
 * On Android, put [file] under `noBackupFilesDir` and take an AES [key] from the Keystore. While
 * the key is withheld, [key] should throw `VaultException.Locked`.
 */
class SealedFileVault(private val file: Path, private val key: () -> SecretKey) : Vault {
    override fun load(): StoredVault? {
        val cipher = Cipher.getInstance(CIPHER)
        // The key comes first: on a locked phone a file can seem to be missing.
        val key = key()
        val sealed =
            try {
                Files.readAllBytes(file)
            } catch (_: NoSuchFileException) {
                return null
            }
        cipher.init(Cipher.DECRYPT_MODE, key, GCMParameterSpec(TAG_BITS, sealed, 0, NONCE_BYTES))
        return StoredVault(cipher.doFinal(sealed, NONCE_BYTES, sealed.size - NONCE_BYTES))
    }

    override fun store(blob: ByteArray) {
        val cipher = Cipher.getInstance(CIPHER).apply { init(Cipher.ENCRYPT_MODE, key()) }
        val next = file.resolveSibling("${file.fileName}.next")
        Files.write(next, cipher.iv + cipher.doFinal(blob))
        FileChannel.open(next, WRITE).use { it.force(true) }
        Files.move(next, file, ATOMIC_MOVE)
        FileChannel.open(file.toAbsolutePath().parent).use { it.force(true) }
    }

    private companion object {
        const val CIPHER = "AES/GCM/NoPadding"
        const val NONCE_BYTES = 12
        const val TAG_BITS = 128
    }
}
