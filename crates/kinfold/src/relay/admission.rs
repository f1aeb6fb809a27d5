//! Who may found a mailbox: the setting, and the files of admitted and of banned journals.
//!
//! Both files have one journal's id on each line. They lie beside the key, so they outlast a wipe.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use kinfold_core::{JournalId, Mailboxes, PassTerms, PeerKey};
use serde::{Deserialize, Serialize};

use super::RelayOptions;
use super::keeper::Service;
use crate::files::{self, cannot};
use crate::{Error, Result, open_key_file};

/// The longest such file: 16 million journals, which take 512 MB of memory.
const FILE_BYTES_MAX: u64 = 1 << 30;

/// Who may found a mailbox on a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Admission {
    /// Anyone who can connect, so strangers can fill the relay.
    Open,
    /// Only a journal with a [`Pass`](crate::Pass), or one that the relays held before.
    Pass,
}

impl RelayOptions {
    /// Bans a journal, or lifts its ban, and says whether that changed anything. A relay that runs
    /// with these options follows within seconds.
    pub fn set_banned(&self, journal: JournalId, is_banned: bool) -> Result<bool> {
        // Two commands at once must not lose a ban.
        let only = File::open(&self.key_file).and_then(|key| key.lock().map(|()| key));
        let _only = only.map_err(cannot(format!("open {}", self.key_file.display())))?;
        let mut banned = BTreeSet::from_iter(read(&self.banned_path())?.unwrap_or_default());
        let changes = if is_banned { banned.insert(journal) } else { banned.remove(&journal) };
        write(&self.banned_path(), &banned).map(|()| changes)
    }

    /// The key whose passes the relay requires, if it does.
    pub(super) fn pass_issuer(&self) -> Result<Option<PeerKey>> {
        let is_local = self.listen.ip().to_canonical().is_loopback() && !self.proxy_protocol;
        match (self.admission, self.operator) {
            (Some(Admission::Open), _) => Ok(None),
            (None, _) if is_local => Ok(None),
            (_, Some(operator)) => Ok(Some(operator)),
            (Some(Admission::Pass), None) => {
                Err(Error::Invalid("passes need `operator`, the key that signs them".into()))
            }
            (None, None) => Err(Error::Invalid(format!(
                "strangers could reach {} and fill the relay: set `operator` to the key that signs \
                 passes, or set `admission = \"open\"`",
                self.listen
            ))),
        }
    }

    fn admitted_path(&self) -> PathBuf {
        self.admitted_file.clone().unwrap_or_else(|| self.key_file.with_added_extension("admitted"))
    }

    fn banned_path(&self) -> PathBuf {
        self.banned_file.clone().unwrap_or_else(|| self.key_file.with_added_extension("banned"))
    }
}

/// Keeps one opening of the mailboxes in step with the bans and the list of relays.
pub(super) struct Admitting {
    /// The inode, length and time of the file of bans when it was last read.
    seen: Option<Option<(u64, u64, i64, i64)>>,
}

impl Admitting {
    /// Call it before the first visit. The first time that a relay requires passes, it notes the
    /// journals that it holds, such as those of 0.5.0. Those never need one here.
    pub fn begin(service: &Service, mailboxes: &Mailboxes) -> Result<Self> {
        let options = &service.options;
        if let Some(operator) = options.pass_issuer()? {
            let admitted = match read(&options.admitted_path())? {
                Some(admitted) => admitted,
                None => {
                    let mut held = Vec::new();
                    while let Some(next) = mailboxes.next_journal(held.last().copied())? {
                        held.push(next);
                    }
                    write(&options.admitted_path(), &held).map(|()| held)?
                }
            };
            let secret = open_key_file(&options.key_file)?;
            mailboxes.require_passes(PassTerms { operator, secret, admitted });
        }
        let mut admitting = Self { seen: None };
        admitting.update(service, mailboxes).map(|()| admitting)
    }

    /// Only the disk's failure is an error. A bad file of bans is reported once and left alone.
    pub fn follow(&mut self, service: &Service, mailboxes: &Mailboxes) -> Result<()> {
        match self.update(service, mailboxes) {
            Err(error @ Error::Disk(_)) => return Err(error),
            Err(error) => tracing::warn!(%error, "keeping the last bans"),
            Ok(()) => {}
        }
        Ok(())
    }

    fn update(&mut self, service: &Service, mailboxes: &Mailboxes) -> Result<()> {
        let listed = service.settings.directory.relays();
        mailboxes.trust_relays(listed.iter().chain(&service.options.relays).map(|relay| relay.key));
        let path = service.options.banned_path();
        let found =
            path.metadata().ok().map(|it| (it.ino(), it.len(), it.mtime(), it.mtime_nsec()));
        if self.seen.replace(found) == Some(found) {
            return Ok(());
        }
        mailboxes.ban(read(&path)?.into_iter().flatten().collect(), service.clock.now())
    }
}

/// The journals in a file, unless there is no such file.
fn read(path: &Path) -> Result<Option<Vec<JournalId>>> {
    let unreadable = || cannot(format!("read {}", path.display()));
    let file = match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => file.map_err(unreadable())?,
    };
    if file.metadata().map_err(unreadable())?.len() > FILE_BYTES_MAX {
        return Err(Error::Invalid(format!("{} is over {FILE_BYTES_MAX} bytes", path.display())));
    }
    let mut journals = Vec::new();
    for (number, line) in (1..).zip(BufReader::new(file.take(FILE_BYTES_MAX)).lines()) {
        let line = line.map_err(|error| unreadable()(error))?;
        let text = line.trim_start_matches('\u{feff}').trim();
        if !text.is_empty() {
            let why =
                || format!("{}, line {number}: a journal's id is 64 hex digits", path.display());
            journals.push(text.parse().map_err(|_| Error::Invalid(why()))?);
        }
    }
    Ok(Some(journals))
}

fn write<'a>(path: &Path, journals: impl IntoIterator<Item = &'a JournalId>) -> Result<()> {
    files::replace(path, &String::from_iter(journals.into_iter().map(|id| format!("{id}\n"))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_relay_on_loopback_is_open_without_saying_so() {
        let key = PeerKey([1; 32]);
        let issuer = |listen: &str, proxy_protocol, operator, admission| {
            let (listen, defaults) = (listen.parse().unwrap(), RelayOptions::default());
            RelayOptions { listen, proxy_protocol, operator, admission, ..defaults }
                .pass_issuer()
                .ok()
        };
        assert_eq!(issuer("127.0.0.1:1", false, None, None), Some(None));
        assert_eq!(issuer("[::1]:1", false, Some(key), None), Some(None));
        assert_eq!(issuer("[::1]:1", false, Some(key), Some(Admission::Pass)), Some(Some(key)));
        assert_eq!(issuer("[::1]:1", false, None, Some(Admission::Pass)), None);
        for (listen, is_proxied) in [("0.0.0.0:1", false), ("[::]:1", false), ("127.0.0.1:1", true)]
        {
            assert_eq!(issuer(listen, is_proxied, None, None), None);
            assert_eq!(issuer(listen, is_proxied, Some(key), None), Some(Some(key)));
            assert_eq!(issuer(listen, is_proxied, Some(key), Some(Admission::Open)), Some(None));
        }
    }

    #[test]
    fn a_file_of_journals_survives_an_editor_and_names_its_bad_line() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let text = format!("\u{feff} {}\r\n\r\n", "AB".repeat(32));
        std::fs::write(&file, &text).unwrap();
        assert_eq!(read(file.path()), Ok(Some(vec![JournalId([0xab; 32])])));
        std::fs::write(&file, text + "ann").unwrap();
        assert!(read(file.path()).unwrap_err().to_string().contains("line 3"));
    }
}
