//! The small text files around a node: key files, relay lists and settings.

use std::fmt::Display;
use std::fs::{self, File, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Component, Path, PathBuf};

use kinfold_core::crypto::SigningSecret;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::NamedTempFile;
use zeroize::Zeroizing;

use crate::{Error, Result};

/// The longest file that is read. A list of 1,024 relays takes a quarter of it.
const FILE_BYTES_MAX: u64 = 1 << 20;
/// As in Linux.
const LINKS_MAX: usize = 40;

/// The secret key of a relay or an operator, as 64 hex digits in a file. A missing file is made,
/// readable by its owner only.
pub fn open_key_file(path: &Path) -> Result<SigningSecret> {
    open_or_make_key(path, entropy)
}

/// Gives `path` a copy of `secret`. A file with another key is an error, and stays as it is.
pub(crate) fn copy_key(secret: &SigningSecret, path: &Path) -> Result<()> {
    match open_or_make_key(path, || Ok(secret.to_bytes()))?.public() == secret.public() {
        true => Ok(()),
        false => Err(Error::Invalid(format!("{} holds another key", path.display()))),
    }
}

fn open_or_make_key(path: &Path, seed: impl FnOnce() -> Result<[u8; 32]>) -> Result<SigningSecret> {
    if !path.exists() {
        let text = Zeroizing::new(hex::encode(*Zeroizing::new(seed()?)) + "\n");
        match write(path, &text, 0o600, |file| file.persist_noclobber(path)) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
            written => written.map_err(cannot(format!("write {}", path.display())))?,
        }
    }
    let text = Zeroizing::new(read_text(path)?);
    hex::FromHex::from_hex(text.trim_start_matches('\u{feff}').trim())
        .map(SigningSecret::from_bytes)
        .map_err(|_| Error::Invalid(format!("{} must hold 64 hex digits", path.display())))
}

/// Fresh random bytes from the operating system.
pub(crate) fn entropy() -> Result<[u8; 32]> {
    let mut bytes = [0; 32];
    getrandom::fill(&mut bytes)
        .map_err(|error| Error::Io(format!("cannot get random bytes: {error}")))?;
    Ok(bytes)
}

/// Reads a file of settings. An error is one line, which quotes the line at fault unless that may hold a secret.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    parse_toml(path, &read_text(path)?)
}

/// The same for `text` that has been read from `path`.
pub(crate) fn parse_toml<T: DeserializeOwned>(path: &Path, text: &str) -> Result<T> {
    toml::from_str(text).map_err(|error| {
        let span = error.span().filter(|span| span.end > 0);
        let index = span.and_then(|it| text.get(..it.start)).map(|it| it.matches('\n').count());
        let line = text.lines().nth(index.unwrap_or(0)).unwrap_or_default().trim();
        let mut why = error.message().trim().replace('\n', " ");
        let mut place = index.map_or(String::new(), |index| format!(", line {}", index + 1));
        // What is no TOML at all may be a key or a password that was named by mistake.
        if text.parse::<toml::Table>().is_ok() && !may_hold_secret(line) {
            place.extend(index.map(|_| format!(" `{line:.60}`")));
        } else if let Some((first, last)) = why.find("string \"").zip(why.rfind('"')) {
            why.replace_range(first..=last, "string");
        }
        Error::Invalid(format!("{}{place}: {why}", path.display()))
    })
}

pub(crate) fn to_toml(value: &impl Serialize) -> Result<String> {
    toml::to_string(value).map_err(|error| Error::Invalid(error.to_string()))
}

fn may_hold_secret(line: &str) -> bool {
    ["password", "secret", "token"].iter().any(|word| line.to_lowercase().contains(word))
        || (line.contains("://") && line.contains('@'))
}

/// Wraps an I/O error, saying what could not be done.
pub(crate) fn cannot(action: impl Display) -> impl FnOnce(io::Error) -> Error {
    move |error| Error::Io(format!("cannot {action}: {error}"))
}

/// Replaces a public file atomically and durably.
pub(crate) fn replace(path: &Path, bytes: impl AsRef<[u8]>) -> Result<()> {
    follow_links(path)
        .and_then(|path| write(&path, bytes, 0o644, |file| file.persist(&path)))
        .map_err(cannot(format!("write {}", path.display())))
}

/// The name to replace so that a link at `path` stays one. The file need not exist.
pub fn follow_links(path: &Path) -> io::Result<PathBuf> {
    let mut path = path.to_owned();
    for _ in 0..LINKS_MAX {
        let Ok(target) = path.read_link() else { return Ok(path) };
        path.pop();
        path.push(target);
    }
    Err(io::Error::other("too many levels of symbolic links"))
}

/// Where `path` leads, with links and `..` followed. It need not exist.
pub(crate) fn resolve(path: &Path) -> PathBuf {
    let mut resolved = PathBuf::new();
    for part in
        std::path::absolute(Path::new(".").join(path)).as_deref().unwrap_or(path).components()
    {
        match part {
            Component::ParentDir => _ = resolved.pop(),
            part => resolved.push(part),
        }
        resolved = resolved.canonicalize().unwrap_or(resolved);
    }
    resolved
}

/// Says whose fault it is that a file which the caller named cannot be read.
pub(crate) fn read_error(path: &Path) -> impl FnOnce(io::Error) -> Error {
    move |error| {
        let why = format!("cannot read {}: {error}", path.display());
        match error.kind() {
            io::ErrorKind::NotFound => Error::NotFound(why),
            io::ErrorKind::IsADirectory | io::ErrorKind::NotADirectory => Error::Invalid(why),
            _ => Error::Io(why),
        }
    }
}

pub(crate) fn read_text(path: &Path) -> Result<String> {
    let (mut bytes, name) = (Vec::new(), path.display());
    let read = File::open(path).and_then(|it| it.take(FILE_BYTES_MAX + 1).read_to_end(&mut bytes));
    read.map_err(read_error(path))?;
    if bytes.len() as u64 > FILE_BYTES_MAX {
        return Err(Error::Invalid(format!("{name} is over {FILE_BYTES_MAX} bytes")));
    }
    String::from_utf8(bytes).map_err(|_| Error::Invalid(format!("{name} must be saved as UTF-8")))
}

fn write(
    path: &Path,
    bytes: impl AsRef<[u8]>,
    mode: u32,
    persist: impl FnOnce(NamedTempFile) -> Result<File, tempfile::PersistError>,
) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let folder = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
    fs::create_dir_all(folder)?;
    let mut file =
        tempfile::Builder::new().permissions(Permissions::from_mode(mode)).tempfile_in(folder)?;
    // The umask must not hide a public file from a relay that runs as another user. A file system
    // that has no modes may refuse this.
    file.as_file().set_permissions(Permissions::from_mode(mode)).ok();
    file.write_all(bytes.as_ref())?;
    file.as_file().sync_all()?;
    persist(file)?;
    File::open(folder)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_public_file_is_public_whatever_the_umask() {
        let folder = tempfile::tempdir().unwrap();
        // No umask in use lets this mode through, and a test cannot set one for itself alone.
        let path = folder.path().join("list");
        write(&path, "", 0o666, |file| file.persist(&path)).unwrap();
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o666);
    }

    #[test]
    fn a_file_is_replaced_where_its_link_leads() {
        let folder = tempfile::tempdir().unwrap();
        let link = folder.path().join("link");
        std::os::unix::fs::symlink("shared", &link).unwrap();
        for text in ["first", "second"] {
            replace(&link, text).unwrap();
            assert_eq!(fs::read_to_string(folder.path().join("shared")).unwrap(), text);
        }
        std::os::unix::fs::symlink("loop", folder.path().join("loop")).unwrap();
        assert!(replace(&folder.path().join("loop"), "").is_err());
    }

    #[test]
    fn a_key_or_password_that_is_taken_for_settings_is_not_quoted() {
        let file = NamedTempFile::new().unwrap();
        for text in [&"c0ffee".repeat(10), "c0ffee==", "c0ffee=c0ffee", "[c0ffee"] {
            fs::write(&file, text).unwrap();
            let error = read_toml::<toml::Table>(file.path()).unwrap_err().to_string();
            assert!(error.contains("line 1") && !error.contains("c0ffee"), "{error}");
        }
    }

    #[test]
    fn settings_that_are_missing_or_no_text_are_not_a_failure_of_the_disk() {
        let folder = tempfile::tempdir().unwrap();
        let (path, read) = (folder.path().join("relay.toml"), read_toml::<toml::Table>);
        assert!(matches!(read(&path), Err(Error::NotFound(_))));
        assert!(matches!(read(folder.path()), Err(Error::Invalid(_))));
        for bytes in [&b"\xff\xfea\0=\x001\0"[..], b"name = 'Zo\xeb'"] {
            fs::write(&path, bytes).unwrap();
            assert!(matches!(read(&path), Err(Error::Invalid(why)) if why.contains("as UTF-8")));
        }
    }

    #[test]
    fn a_key_file_is_made_once_and_survives_an_editor() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("keys/relay.key");
        let key = open_key_file(&path).unwrap().public();
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);

        let text = fs::read_to_string(&path).unwrap();
        fs::write(&path, format!("\u{feff} {}\r\n", text.trim().to_uppercase())).unwrap();
        assert_eq!(open_key_file(&path).unwrap().public(), key);

        fs::write(&path, &text[2..]).unwrap();
        assert!(matches!(open_key_file(&path), Err(Error::Invalid(_))));
    }
}
