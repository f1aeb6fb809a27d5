//! `phone.toml`: what `init` writes in a home folder, and the user may edit.

use std::fs::DirBuilder;
use std::io::Write;
use std::net::{SocketAddr, TcpListener};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use kinfold::limits::{Limits, NAME_BYTES_MAX};
use kinfold::{Config, Contact, PeerKey, PhoneOptions, Proxy};
use serde::{Deserialize, Serialize};

use crate::failure::{About, Kind, Result};

const FILE: &str = "phone.toml";

#[derive(Clone, Debug, clap::Args, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// The name that other people see for this phone
    pub name: String,
    /// A relay, as `kinfold relay` prints it. Repeat it for each
    #[arg(long = "relay", value_name = "KEY@HOST:PORT")]
    #[serde(default)]
    pub relays: Vec<Contact>,
    /// Follow the relay lists that this key signs
    #[arg(long, value_name = "KEY")]
    pub operator: Option<PeerKey>,
    /// Let other phones dial this one here. With relays there is no need
    #[arg(long, value_name = "IP:PORT")]
    pub listen: Option<SocketAddr>,
    /// Where other phones reach that port, if not at the same address
    #[arg(long, value_name = "HOST:PORT", requires = "listen")]
    pub address: Option<String>,
    /// Dial through this HTTP proxy: `http://[USER:PASSWORD@]HOST:PORT`
    #[arg(long, value_name = "URL")]
    pub proxy: Option<String>,
    #[arg(skip)]
    pub limits: Option<Limits>,
}

impl Settings {
    /// Reads the settings of the phone in `home`.
    pub fn load(home: &Path) -> Result<Self> {
        let path = home.join(FILE);
        if !path.try_exists().at(&path)? {
            let message = "no phone is here; make one with `kinfold init NAME`, or pass --home";
            return Err(Kind::NotFound.because(message)).at(home);
        }
        let settings: Self = kinfold::read_toml(&path)?;
        settings.check().at(&path)?;
        Ok(settings)
    }

    /// Writes these settings to `home`, which must have none.
    pub fn create(&self, home: &Path) -> Result<()> {
        self.check()?;
        let path = home.join(FILE);
        if path.exists() {
            return Err(Kind::Refused.because("this phone exists; edit the file instead"))
                .at(&path);
        }
        if let Some(address) = self.listen {
            TcpListener::bind(address).about(format!("cannot listen on {address}"))?;
        }
        DirBuilder::new().recursive(true).mode(0o700).create(home).at(home)?;
        let text = toml::to_string(self).map_err(|error| Kind::Invalid.because(error))?;
        let mut file = tempfile::NamedTempFile::new_in(home).at(home)?;
        file.write_all(text.as_bytes()).and_then(|()| file.as_file().sync_all()).at(&path)?;
        file.persist_noclobber(&path).map_err(|failed| failed.error).at(&path)?;
        std::fs::File::open(home).and_then(|folder| folder.sync_all()).at(home)
    }

    /// Takes back [`Self::create`], so that `init` can be tried again.
    pub fn remove(home: &Path) -> Result<()> {
        std::fs::remove_file(home.join(FILE)).at(home)
    }

    /// The options that open this phone, offline and not listening.
    pub fn options(self, home: &Path) -> kinfold::Result<PhoneOptions> {
        let mut options = PhoneOptions::new(home);
        options.online = false;
        options.operator = self.operator;
        options.proxy = self.proxy.as_deref().map(str::parse).transpose()?;
        options.config = Config {
            name: self.name,
            address: self.address.or(self.listen.map(|at| at.to_string())),
            relays: self.relays,
            limits: self.limits.unwrap_or_default(),
            ..Config::default()
        };
        Ok(options)
    }

    fn check(&self) -> Result<()> {
        let problem = if self.name.trim().is_empty() || self.name.len() > NAME_BYTES_MAX {
            format!("a name must have 1 to {NAME_BYTES_MAX} bytes")
        } else if self.listen.is_some_and(|listen| listen.port() == 0) {
            "other phones remember where this one listens, so give it a fixed port".into()
        } else if self.address.is_none() && self.listen.is_some_and(|at| at.ip().is_unspecified()) {
            "a phone that listens on every interface needs an address for others to dial".into()
        } else if let Some(Err(error)) = self.proxy.as_deref().map(str::parse::<Proxy>) {
            error.to_string()
        } else {
            return Ok(());
        };
        Err(Kind::Invalid.because(problem))
    }
}
