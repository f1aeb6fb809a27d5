//! Who may found a mailbox: the setting, and the files of admitted and of banned journals.
//!
//! Both files have one journal's id on each line. They lie beside the key, so they outlast a wipe.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use kinfold_core::{Contact, JournalId, Mailboxes, PassTerms, PeerKey};
use serde::{Deserialize, Serialize};

use super::RelayOptions;
use super::supervisor::Service;
use crate::cells::bans;
use crate::files::{self, cannot};
use crate::{Error, Result, lock_beside};

/// The longest such file: 16 million journals, which take 512 MB of memory.
const FILE_BYTES_MAX: u64 = 1 << 30;

/// Who may found a mailbox on a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Admission {
    /// Anyone who can connect, so nobody needs to issue passes. Strangers can then fill the relay, so it is
    /// the default only on loopback. Choose it on a private network (journal/passes.md).
    Open,
    /// Only a journal with a [`Pass`](crate::Pass), or one that the relays held before.
    Pass,
}

impl RelayOptions {
    /// Bans a journal, or lifts its ban, and says whether that changed anything. A relay that runs
    /// with these options follows within seconds.
    pub fn set_banned(&self, journal: JournalId, is_banned: bool) -> Result<bool> {
        if self.cells.is_some() {
            return Err(Error::Invalid("a service of cells takes bans from its `Operator`".into()));
        }
        let _only = lock_beside(&self.banned_path())?;
        let mut banned = read_whole(&self.banned_path())?;
        let changes = if is_banned { banned.insert(journal) } else { banned.remove(&journal) };
        write(&self.banned_path(), &banned).map(|()| changes)
    }

    /// The key whose passes the relay requires, if it does.
    pub(crate) fn pass_issuer(&self) -> Result<Option<PeerKey>> {
        self.pass_issuer_at(self.listen, self.proxy_protocol)
    }

    /// The keys whose passes a relay of a service requires, which must be the same for all. Other relays bring it phones
    /// at `relays_listen`, so it is not open by default just because its own port for phones is private.
    pub(crate) fn pass_issuers_in_service(
        &self,
        relays_listen: SocketAddr,
    ) -> Result<BTreeSet<PeerKey>> {
        let issuer = self.pass_issuer().and_then(|_| self.pass_issuer_at(relays_listen, false))?;
        Ok(issuer.into_iter().chain(issuer.and(self.operator)).collect())
    }

    fn pass_issuer_at(&self, listen: SocketAddr, is_proxied: bool) -> Result<Option<PeerKey>> {
        let is_local = listen.ip().to_canonical().is_loopback() && !is_proxied;
        match (self.admission, self.pass_key.or(self.operator)) {
            (Some(Admission::Open), _) => Ok(None),
            (_, Some(operator)) => Ok(Some(operator)),
            (None, None) if is_local => Ok(None),
            (Some(Admission::Pass), None) => {
                Err(Error::Invalid("passes need `operator`, the key that signs them".into()))
            }
            (None, None) => Err(Error::Invalid(format!(
                "strangers could reach {listen} and fill the relay: set `operator` to the key that signs \
                 passes, or set `admission = \"open\"`"
            ))),
        }
    }

    /// The journals in the files of admitted and of banned ones. A bad line is an error.
    pub(crate) fn read_lists(&self) -> Result<[Vec<JournalId>; 2]> {
        let list = |path: PathBuf| read_whole(&path).map(Vec::from_iter);
        Ok([list(self.admitted_path())?, list(self.banned_path())?])
    }

    fn admitted_path(&self) -> PathBuf {
        self.admitted_file.clone().unwrap_or_else(|| self.key_file.with_added_extension("admitted"))
    }

    /// The copy that a relay of a cell keeps of its bans.
    pub(super) fn ban_numbers_path(&self) -> PathBuf {
        self.banned_path().with_added_extension("cell")
    }

    fn banned_path(&self) -> PathBuf {
        self.banned_file.clone().unwrap_or_else(|| self.key_file.with_added_extension("banned"))
    }
}

/// Keeps the mailboxes in step with the bans and the list of relays. It outlasts their openings, so
/// a file that has gone bad since the start does not keep the relay down.
#[derive(Default)]
pub(super) struct Admitting {
    admitted: Option<Vec<JournalId>>,
    banned: BTreeSet<JournalId>,
    /// The inode, length and time of the file of bans when it was last read, once it has been.
    seen: Option<Option<(u64, u64, i64, i64)>>,
    /// Why it could not be read the last time.
    failure: Option<Error>,
}

/// The journals in a file, and its first line that names none.
#[derive(Default)]
struct Listed {
    journals: Vec<JournalId>,
    fault: Option<Error>,
}

impl Admitting {
    /// Call it before the first visit of each opening.
    pub fn begin(&mut self, service: &Service, mailboxes: &Mailboxes) -> Result<()> {
        let options = &service.options;
        mailboxes.answer_for(service.old_keys.iter().map(|it| it.key).collect());
        let own = (service.credentials.key, &*service.settings.directory);
        service.between.iter().for_each(|it| it.lists.recall(own, mailboxes));
        if let Some(issuer) = options.pass_issuer()? {
            if self.admitted.is_none() {
                self.admitted = Some(admit(options, mailboxes)?);
            }
            let (admitted, secret) =
                (self.admitted.clone().unwrap_or_default(), service.secret.clone());
            let issuers = [issuer].into_iter().chain(options.operator).collect();
            mailboxes.require_passes(PassTerms { issuers, secret, admitted });
        }
        if self.seen.is_none() {
            self.read_bans(options)?;
        }
        match &options.cells {
            Some(_) => {
                let copy = bans::read_copy(&options.ban_numbers_path());
                mailboxes.recall_bans(copy, service.clock.now())?;
            }
            None => mailboxes.ban(self.banned.clone(), service.clock.now())?,
        }
        self.follow(service, mailboxes)
    }

    /// Only the disk's failure is an error. A file of bans that cannot be read is reported once, and
    /// tried again each time.
    pub fn follow(&mut self, service: &Service, mailboxes: &Mailboxes) -> Result<()> {
        let listed = service.settings.directory.relays();
        let relays = listed.iter().chain(&service.options.relays).map(|relay| relay.key);
        let old = service.old_keys.iter().map(|it| it.key);
        mailboxes.trust_relays(relays.chain(old));
        let has_left = |relay: &&Contact| listed.iter().all(|it| it.key != relay.key);
        mailboxes
            .name_former_relays(service.options.relays.iter().filter(has_left).cloned().collect());
        tell_list(service, mailboxes);
        keep_list(service);
        bans::write_copy(&service.options.ban_numbers_path(), mailboxes);
        let read = self.read_bans(&service.options);
        let last = std::mem::replace(&mut self.failure, read.clone().err());
        match read {
            Ok(true) => return mailboxes.ban(self.banned.clone(), service.clock.now()),
            Err(error) if last != self.failure => tracing::warn!(%error, "keeping the last bans"),
            _ => {}
        }
        Ok(())
    }

    /// Returns whether the file has changed. While it has a bad line, it adds bans and lifts none.
    fn read_bans(&mut self, options: &RelayOptions) -> Result<bool> {
        let path = options.banned_path();
        let found =
            path.metadata().ok().map(|it| (it.ino(), it.len(), it.mtime(), it.mtime_nsec()));
        if self.seen == Some(found) {
            return Ok(false);
        }
        let Listed { journals, fault } = read(&path)?.unwrap_or_default();
        if options.cells.is_some() && !journals.is_empty() {
            return Err(Error::Invalid(format!(
                "a relay of cells follows no list of bans: run `kinfold ban` for each journal in {}, and delete that",
                path.display()
            )));
        }
        match fault {
            Some(error) => tracing::warn!(%error, "keeping the last bans"),
            None => self.banned.clear(),
        }
        self.banned.extend(journals);
        self.seen = Some(found);
        Ok(true)
    }
}

/// Has a relay of a service keep the present list on its disk. It blocks.
pub(super) fn keep_list(service: &Service) {
    service.between.iter().for_each(|it| it.lists.follow(&service.settings.directory));
}

/// Call it as soon as the relay hands out a list, or the phones that follow it find their mailbox off it.
pub(super) fn tell_list(service: &Service, mailboxes: &Mailboxes) {
    // Only a signed list counts, since the setting may name stopped relays.
    if let Some((version, relays)) = service.settings.directory.signed() {
        mailboxes.follow_list(service.credentials.key, version, &relays);
    }
}

/// The journals that never need a pass here. The first time that a relay requires passes, it notes
/// those that it holds, such as those of 0.5.0.
fn admit(options: &RelayOptions, mailboxes: &Mailboxes) -> Result<Vec<JournalId>> {
    if let Some(Listed { journals, fault }) = read(&options.admitted_path())? {
        fault.inspect(|error| tracing::warn!(%error, "skipping bad lines"));
        return Ok(journals);
    }
    let mut held = Vec::new();
    while let Some(next) = mailboxes.next_journal(held.last().copied())? {
        held.push(next);
    }
    write(&options.admitted_path(), &held).map(|()| held)
}

/// A bad line is an error.
fn read_whole(path: &Path) -> Result<BTreeSet<JournalId>> {
    let Listed { journals, fault } = read(path)?.unwrap_or_default();
    fault.map_or(Ok(BTreeSet::from_iter(journals)), Err)
}

/// `None` if there is no such file.
fn read(path: &Path) -> Result<Option<Listed>> {
    let unreadable = || cannot(format!("read {}", path.display()));
    let file = match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => file.map_err(unreadable())?,
    };
    if file.metadata().map_err(unreadable())?.len() > FILE_BYTES_MAX {
        return Err(Error::Invalid(format!("{} is over {FILE_BYTES_MAX} bytes", path.display())));
    }
    let mut listed = Listed::default();
    for (number, line) in (1..).zip(BufReader::new(file.take(FILE_BYTES_MAX)).split(b'\n')) {
        let line = line.map_err(|error| unreadable()(error))?;
        let line = String::from_utf8_lossy(&line);
        let text = line.trim_start_matches('\u{feff}').trim();
        match text.parse() {
            Ok(journal) => listed.journals.push(journal),
            Err(_) if text.is_empty() || listed.fault.is_some() => {}
            Err(_) => {
                let why = "a journal's id is 64 hex digits";
                listed.fault =
                    Some(Error::Invalid(format!("{}, line {number}: {why}", path.display())));
            }
        }
    }
    Ok(Some(listed))
}

fn write<'a>(path: &Path, journals: impl IntoIterator<Item = &'a JournalId>) -> Result<()> {
    files::replace(path, String::from_iter(journals.into_iter().map(|id| format!("{id}\n"))))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::net::Directory;

    #[test]
    fn only_a_relay_on_loopback_with_no_operator_is_open_without_saying_so() {
        let key = PeerKey([1; 32]);
        let issuer = |listen: &str, proxy_protocol, operator, admission| {
            let (listen, defaults) = (listen.parse().unwrap(), RelayOptions::default());
            RelayOptions { listen, proxy_protocol, operator, admission, ..defaults }
                .pass_issuer()
                .ok()
        };
        assert_eq!(issuer("127.0.0.1:1", false, None, None), Some(None));
        assert_eq!(issuer("[::1]:1", false, Some(key), None), Some(Some(key)));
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
    fn only_a_signed_list_moves_mailboxes() {
        let secret = kinfold_core::crypto::SigningSecret::from_bytes([1; 32]);
        let relays = vec![Contact { key: PeerKey([2; 32]), address: Some("localhost:1".into()) }];
        assert_eq!(Directory::new(relays.clone(), None).signed(), None);
        let directory = Directory::new(relays.clone(), Some(PeerKey(secret.public())));
        assert_eq!(directory.signed(), None);
        directory.adopt(&crate::RelayList::sign(1, relays.clone(), &secret).unwrap());
        assert_eq!(directory.signed(), Some((1, relays.into())));
    }

    #[test]
    fn relays_that_share_a_list_by_any_name_take_turns_at_it() {
        let home = tempfile::tempdir().unwrap();
        let [list, link] = ["banned", "link"].map(|it| home.path().join(it));
        std::os::unix::fs::symlink(&list, &link).unwrap();
        let options = RelayOptions { banned_file: Some(link), ..RelayOptions::new(home.path()) };
        crate::open_key_file(&options.key_file).unwrap();
        let [first, second] = [1, 2].map(|it| JournalId([it; 32]));
        let others_turn = lock_beside(&list).unwrap();
        let ban = std::thread::spawn(move || options.set_banned(second, true));
        // A command that took no turn would be done by now, and its line overwritten.
        std::thread::sleep(std::time::Duration::from_millis(300));
        write(&list, &[first]).unwrap();
        drop(others_turn);
        assert_eq!(
            (ban.join().unwrap(), read_whole(&list)),
            (Ok(true), Ok([first, second].into()))
        );
    }

    #[test]
    fn bans_that_could_not_be_read_are_read_again_though_their_file_is_unchanged() {
        let home = tempfile::tempdir().unwrap();
        let (options, mut admitting) = (RelayOptions::new(home.path()), Admitting::default());
        std::fs::create_dir(options.banned_path()).unwrap();
        assert!(admitting.read_bans(&options).is_err() && admitting.read_bans(&options).is_err());
    }

    #[test]
    fn a_file_of_journals_survives_an_editor_and_names_its_bad_line() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let text = format!("\u{feff} {}\r\n\r\n", "AB".repeat(32));
        std::fs::write(&file, &text).unwrap();
        let Listed { journals, fault } = read(file.path()).unwrap().unwrap();
        assert_eq!((journals, fault), (vec![JournalId([0xab; 32])], None));
        std::fs::write(&file, [text.as_bytes(), b"\xffann\n", &[b'0'; 64]].concat()).unwrap();
        let Listed { journals, fault } = read(file.path()).unwrap().unwrap();
        assert_eq!(journals, [JournalId([0xab; 32]), JournalId([0; 32])]);
        assert!(fault.unwrap().to_string().contains("line 3"));
    }
}
