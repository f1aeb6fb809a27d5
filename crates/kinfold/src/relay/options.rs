//! A relay's settings, and their TOML file.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::thread::available_parallelism;

use kinfold_core::limits::Limits;
use kinfold_core::{Contact, PeerKey};
use serde::{Deserialize, Deserializer, Serialize};

use crate::cells::CellsOptions;
use crate::net::{Bounds, Credentials, Entry};
use crate::relay_list::check_relays;
use crate::{Admission, BucketOptions, Error, Hook, Result, UrgentMail, files};

/// The settings of one [`Relay::start`](crate::Relay::start). Every field has a default.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RelayOptions {
    /// The folder for the mailboxes: `data`. Phones refill it if it is lost.
    pub data: PathBuf,
    /// The relay's key, which is made if it is missing: `relay.key`. Keep it outside `data`.
    pub key_file: PathBuf,
    /// The key files of the relays whose mailboxes this one has imported, and for which it answers too: none.
    pub old_key_files: Vec<PathBuf>,
    /// Where phones connect: `127.0.0.1:7440`.
    pub listen: SocketAddr,
    /// Where to serve `/metrics` and `/health` over HTTP, to anyone who can connect: nowhere.
    pub metrics: Option<SocketAddr>,
    /// All relays of the app, among which each phone's pushes are divided unless there is a
    /// `relay_list`. The passes of both lists' relays count here.
    pub relays: Vec<Contact>,
    /// A [`RelayList`](crate::RelayList) file. It is read again each second,
    /// and handed to phones.
    pub relay_list: Option<PathBuf>,
    /// The key that signs `relay_list`, and passes unless there is a `pass_key`.
    pub operator: Option<PeerKey>,
    /// A key that signs passes and no list: none. The passes of `operator` still count.
    pub pass_key: Option<PeerKey>,
    /// Who may found a mailbox. If it is not set, a pass is needed, except on loopback with no `operator`.
    pub admission: Option<Admission>,
    /// The journals that need no pass, which the relay notes by itself: `key_file` with `.admitted` added.
    pub admitted_file: Option<PathBuf>,
    /// The journals that are banned, read again each second: `key_file` with `.banned` added.
    pub banned_file: Option<PathBuf>,
    /// The mailboxes' rows in memory: 128 MiB for each core, up to 1 GiB. In a storm that lasts from a
    /// guardian's first question until her receipts.
    pub cache_bytes: usize,
    /// Connections from phones, each a file descriptor: 100,000. A further one takes the place of an
    /// idle one, or else hears `busy`.
    pub connections_max: usize,
    /// Connections from one IPv4 address or IPv6 /64, other than loopback: 1,024. A further one is
    /// dropped.
    pub address_connections_max: usize,
    /// Whether each connection begins with a PROXY header, version 1 or 2, that names the phone's
    /// address: no. Behind a load balancer it gives each address its own bounds. It is off since it drops
    /// whoever sends no header, and believes any. Set it only if nothing but the balancer can reach
    /// `listen` (journal/switches.md).
    pub proxy_protocol: bool,
    /// Threads that may wait for the disk at once: 16 for each core, up to 64. Half are kept for saves,
    /// votes and receipts. The other half is how many wakes are served at once.
    pub disk_threads_max: usize,
    /// The node's bounds: [`Limits::relay`].
    #[serde(deserialize_with = "relay_limits")]
    pub limits: Limits,
    /// What makes it a relay of a service of cells: none.
    pub cells: Option<CellsOptions>,
    /// Where to keep large values and old facts: with the rest.
    pub bucket: Option<BucketOptions>,
    /// How to have phones woken: not at all.
    pub urgent_mail: Option<UrgentMail>,
    /// Gets the key of each phone to wake, within the budget of `urgent_mail` or else the default.
    #[serde(skip)]
    pub on_urgent_mail: Option<Hook<PeerKey>>,
    /// The file from which [`load`](Self::load) has read these. The ids of the APNs key are read again from there.
    #[serde(skip)]
    pub settings_file: Option<PathBuf>,
}

impl RelayOptions {
    /// The defaults, with the data and the key in `home`.
    pub fn new(home: impl Into<PathBuf>) -> Self {
        Self::default().within(&home.into())
    }

    /// Reads a TOML file. Relative paths in it start from the file's folder.
    pub fn load(path: &Path) -> Result<Self> {
        Ok(Self {
            settings_file: Some(path.into()),
            ..Self::parse(path, &files::read_text(path)?)?
        })
    }

    /// The same for `text` that is meant for `path`.
    pub(crate) fn parse(path: &Path, text: &str) -> Result<Self> {
        if files::parse_toml::<FirstLook>(path, text)?.service.is_some() {
            return Err(Error::Invalid(format!(
                "{}: `[service]` names PostgreSQL, which relays no longer use. Run `kinfold service backup` \
                 of 0.9.0, and give that file to new cells with `kinfold service import`, as docs/import.md describes",
                path.display()
            )));
        }
        let options = files::parse_toml::<Self>(path, text)?.within(path.parent().unwrap_or(path));
        options.check().map_err(|error| Error::Invalid(format!("{}: {error}", path.display())))?;
        Ok(options)
    }

    pub(super) fn check(&self) -> Result<()> {
        let invalid = |why: &str| Err(Error::Invalid(why.into()));
        if self.relay_list.is_some() && self.operator.is_none() {
            return invalid("`relay_list` needs `operator`, the key that signs it");
        }
        if self.is_in_data(&self.key_file) {
            return invalid("`key_file` must be outside `data`, so that it outlives the mailboxes");
        }
        if !(1..=1 << 24).contains(&self.connections_max) {
            return invalid("`connections_max` must be from 1 to 16777216");
        }
        if !(2..=512).contains(&self.disk_threads_max) {
            return invalid("`disk_threads_max` must be from 2 to 512");
        }
        if self.address_connections_max == 0 {
            return invalid("`address_connections_max` must be at least 1");
        }
        if let Some(mail) = &self.urgent_mail {
            mail.check(self.on_urgent_mail.is_some()).or_else(invalid)?;
        }
        self.cells.iter().try_for_each(|it| it.check(self))?;
        self.bucket.iter().try_for_each(BucketOptions::check)?;
        check_relays(&self.relays)
    }

    /// A link inside `data` goes with it, wherever it leads.
    pub(crate) fn is_in_data(&self, file: &Path) -> bool {
        let places = [file, file.parent().unwrap_or(file)];
        places.iter().any(|it| files::resolve(it).starts_with(files::resolve(&self.data)))
    }

    /// Whether it is one of many relays that phones see as one.
    pub fn is_of_service(&self) -> bool {
        self.cells.is_some()
    }

    /// Unlike `key_file`, none of these is made if it is missing.
    pub(super) fn old_keys(&self, own: PeerKey) -> Result<Vec<Credentials>> {
        let open = |path: &PathBuf| {
            let invalid = |why| {
                Error::Invalid(format!("`old_key_files` names {}, which {why}", path.display()))
            };
            let secret = path
                .exists()
                .then(|| files::open_key_file(path))
                .ok_or(invalid("does not exist"))??;
            Some(Credentials::new(&secret))
                .filter(|it| it.key != own)
                .ok_or(invalid("holds the same key as `key_file`"))
        };
        self.old_key_files.iter().map(open).collect()
    }

    fn within(self, folder: &Path) -> Self {
        Self {
            data: folder.join(self.data),
            key_file: folder.join(self.key_file),
            old_key_files: self.old_key_files.iter().map(|path| folder.join(path)).collect(),
            bucket: self.bucket.map(|bucket| bucket.within(folder)),
            relay_list: self.relay_list.map(|path| folder.join(path)),
            admitted_file: self.admitted_file.map(|path| folder.join(path)),
            banned_file: self.banned_file.map(|path| folder.join(path)),
            cells: self.cells.map(|cells| cells.within(folder)),
            urgent_mail: self.urgent_mail.map(|mail| mail.within(folder)),
            ..self
        }
    }
}

impl Default for RelayOptions {
    fn default() -> Self {
        let cores = available_parallelism().map_or(1, usize::from);
        Self {
            data: "data".into(),
            key_file: "relay.key".into(),
            listen: (Ipv4Addr::LOCALHOST, 7440).into(),
            metrics: None,
            relays: Vec::new(),
            relay_list: None,
            operator: None,
            pass_key: None,
            old_key_files: Vec::new(),
            admission: None,
            admitted_file: None,
            banned_file: None,
            cache_bytes: cores.min(8) * (128 << 20),
            connections_max: Bounds::RELAY.connections_max,
            address_connections_max: Entry::RELAY.address_connections_max,
            proxy_protocol: false,
            disk_threads_max: cores.min(4) * 16,
            limits: Limits::relay(),
            bucket: None,
            cells: None,
            urgent_mail: None,
            on_urgent_mail: None,
            settings_file: None,
        }
    }
}

#[derive(Deserialize)]
struct FirstLook {
    /// Finds the line of a fault in `[limits]`, which [`relay_limits`] cannot tell.
    #[serde(rename = "limits")]
    _limits: Option<Limits>,
    /// The databases of a relay of 0.9.0 or earlier.
    service: Option<serde::de::IgnoredAny>,
}

/// Limits that a file leaves out are a relay's, where serde would fill in a phone's.
fn relay_limits<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Limits, D::Error> {
    use serde::de::Error;
    let mut limits = toml::Table::try_from(Limits::relay()).map_err(D::Error::custom)?;
    limits.extend(toml::Table::deserialize(deserializer)?);
    limits.try_into().map_err(D::Error::custom)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load(text: &str) -> (PathBuf, Result<RelayOptions>) {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("relay.toml");
        std::fs::write(&path, text).unwrap();
        (folder.path().into(), RelayOptions::load(&path))
    }

    #[test]
    fn what_a_file_leaves_out_is_a_relays_default() {
        let (folder, options) = load("\u{feff}data = 'mail'\r\n[limits]\r\nlinks_max = 9\r\n");
        let options = options.unwrap();
        assert_eq!(options.limits, Limits { links_max: 9, ..Limits::relay() });
        assert_eq!(
            (options.data, options.key_file),
            (folder.join("mail"), folder.join("relay.key"))
        );
        assert!(options.listen.ip().is_loopback() && options.metrics.is_none());
    }

    #[test]
    fn a_push_command_with_a_relative_path_starts_at_the_files_folder() {
        let command = |program: &str| {
            let (folder, options) = load(&format!("[urgent_mail]\ncommand = ['{program}', 'a/b']"));
            (folder, options.unwrap().urgent_mail.unwrap().command)
        };
        let (folder, relative) = command("./push");
        assert_eq!((Path::new(&relative[0]), &relative[1][..]), (&*folder.join("push"), "a/b"));
        assert_eq!(command("curl").1[0], "curl");
    }

    #[test]
    fn mistakes_are_named() {
        for (text, culprit) in [
            ("lisen = '127.0.0.1:1'", "lisen"),
            ("[limits]\nlink_max = 1", "link_max"),
            ("[limits]\nlinks_max = 9\ntotal_bytes_max = '500 GB'", "line 3"),
            ("relay_list = 'relays.toml'", "operator"),
            ("key_file = 'data/key'", "key_file"),
            ("data = './data'\nkey_file = 'data/key'", "key_file"),
            ("key_file = 'keys/../data/key'", "key_file"),
            ("connections_max = 0", "connections_max"),
            ("[urgent_mail]", "command"),
            ("[urgent_mail]\nurl = 'localhost/wake'", "url"),
            ("[urgent_mail]\nurl = 'http://localhost/wake'\npushes = 0", "pushes"),
            ("[urgent_mail]\ntoken = 'hunter2'", "`token`"),
            ("[bucket]\nAWS_SECRET_ACCESS_KEY=hunter2", "line 2"),
            ("[cells]\n[bucket]\nfolder = 'b'\nkeep = 'until_held'", "until_held"),
            ("[cells]\n[service]\nsite = 'a'\ncells = {}", "service import"),
            ("[cells]\nown_key_file = 'data/own.key'", "own_key_file"),
            ("[cells]\nlayout = 'layout.toml'", "`layout`"),
            ("[service.cells.one]\na = 'host=a user=k password=hunter2'", "service import"),
        ] {
            let error = load(text).1.unwrap_err().to_string();
            assert!(error.contains(culprit) && error.contains("relay.toml"), "{error}");
            assert!(!error.contains("hunter2"), "{error}");
        }
    }
}
