//! The settings that make a relay part of a service.

use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tokio_postgres::Config;
use tokio_postgres::config::{Host, SslMode};

use crate::{Error, Result};

/// Each cell takes a thread and up to 16 connections on every relay.
const CELLS_MAX: usize = 64;
const NAME_BYTES_MAX: usize = 30;

/// The table `[service]` of a relay's settings. With it, the mailboxes are in PostgreSQL.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServiceOptions {
    /// The site that this relay is in.
    pub site: String,
    /// The PEM certificates of the authorities that sign the databases' own: those of the machine.
    pub root_certificate: Option<PathBuf>,
    /// The databases' password, read again for each connection: `KINFOLD_DATABASE_PASSWORD`.
    pub password_file: Option<PathBuf>,
    /// How long a cell may take over a request before its journals hear `busy`: 2. A longer one suits a slow disk, but
    /// delays the notice of a failure.
    pub deadline_s: Option<u64>,
    /// For each cell's name and each site, the connection string of the copy that is there.
    pub cells: BTreeMap<String, BTreeMap<String, String>>,
}

impl ServiceOptions {
    pub(crate) fn check(&self) -> Result<()> {
        check_name("`service.site`", &self.site)?;
        if !(1..=CELLS_MAX).contains(&self.cells.len()) {
            return Err(Error::Invalid(format!("`service.cells` needs 1 to {CELLS_MAX} cells")));
        }
        if self.deadline_s.is_some_and(|seconds| !(1..=60).contains(&seconds)) {
            return Err(Error::Invalid("`service.deadline_s` must be from 1 to 60".into()));
        }
        for (cell, copies) in &self.cells {
            check_name("a cell's name", cell)?;
            if copies.len() < 2 {
                let why = "needs copies in two sites or more";
                return Err(Error::Invalid(format!("`service.cells.{cell}` {why}")));
            }
            for (site, text) in copies {
                check_name("a site's name", site)?;
                parse_connection(cell, site, text)?;
            }
        }
        Ok(())
    }

    /// Mistakes that would show only when a site fails.
    pub(crate) fn check_sites(&self) -> Result<()> {
        for (cell, copies) in &self.cells {
            let addresses =
                copies.iter().flat_map(|(site, text)| parse_connection(cell, site, text));
            if let Some(address) = addresses.map(|it| it.1).duplicates().next() {
                return Err(Error::Invalid(format!(
                    "`service.cells.{cell}` has {address} in two sites: give each copy's own address"
                )));
            }
        }
        let sites = || self.cells.values().flat_map(BTreeMap::keys).unique();
        match sites().contains(&self.site) {
            true => Ok(()),
            false => Err(Error::Invalid(format!(
                "`service.site` is {}, but must be one of the cells' sites: {}",
                self.site,
                sites().join(", ")
            ))),
        }
    }

    pub(crate) fn within(self, folder: &Path) -> Self {
        Self {
            root_certificate: self.root_certificate.map(|path| folder.join(path)),
            password_file: self.password_file.map(|path| folder.join(path)),
            ..self
        }
    }
}

/// A connection string may hold a password.
impl fmt::Debug for ServiceOptions {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let mut fields = formatter.debug_struct("ServiceOptions");
        fields.field("site", &self.site).field("cells", &self.cells.keys()).finish_non_exhaustive()
    }
}

/// Also returns the copy's `host:port`. An error quotes no part of `text`.
pub(super) fn parse_connection(cell: &str, site: &str, text: &str) -> Result<(Config, String)> {
    let invalid = |why: &str| Error::Invalid(format!("`service.cells.{cell}.{site}` {why}"));
    // Providers hand out strings with these modes. Every certificate is verified in full anyway.
    let text = (text.trim().replace("sslmode=verify-full", "sslmode=require"))
        .replace("sslmode=verify-ca", "sslmode=require");
    let form = "must look like postgresql://USER@HOST:PORT/DATABASE, with one host";
    let config: Config = text.parse().map_err(|_| match text.contains("sslrootcert") {
        true => invalid("has `sslrootcert`: set `service.root_certificate` instead"),
        false => invalid(form),
    })?;
    let address = match (config.get_hosts(), config.get_user()) {
        ([Host::Tcp(host)], Some(_)) if !host.is_empty() && !host.contains('@') => {
            format!("{host}:{}", config.get_ports().first().unwrap_or(&5432))
        }
        _ => return Err(invalid(form)),
    };
    if config.get_ssl_mode() == SslMode::Disable {
        return Err(invalid("has `sslmode=disable`, but a relay always uses TLS"));
    }
    Ok((config, address))
}

fn check_name(what: &str, name: &str) -> Result<()> {
    let is_plain = name.bytes().all(|it| it.is_ascii_alphanumeric() || b"_-".contains(&it));
    if is_plain && (1..=NAME_BYTES_MAX).contains(&name.len()) {
        return Ok(());
    }
    Err(Error::Invalid(format!("{what} must be 1 to {NAME_BYTES_MAX} letters, digits, `_` or `-`")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_connection_string_works_as_a_provider_hands_it_out() {
        for text in [
            " postgres://ann:hunter2@db.example:6432/mail?sslmode=verify-full\r\n",
            "host=db.example port=6432 user=ann sslmode=verify-ca",
        ] {
            assert_eq!(parse_connection("one", "a", text).unwrap().1, "db.example:6432");
        }
    }

    #[test]
    fn a_bad_connection_string_is_named_but_never_shown() {
        for (text, culprit) in [
            ("postgres://ann:hunter2@a,b/mail", "one host"),
            ("postgres://ann:x@hunter2@a/mail", "one host"),
            ("postgres://ann:hunter2@a:port/mail", "PORT"),
            ("host=a password=hunter2", "USER"),
            ("host=/run user=ann password=hunter2", "HOST"),
            ("hunter2", "postgresql://"),
            ("postgres://ann:hunter2@a/mail?sslmode=disable", "TLS"),
            ("postgres://ann:hunter2@a/mail?sslrootcert=ca.pem", "root_certificate"),
        ] {
            let copies = ["a", "b"].map(|site| (site.into(), text.into())).into();
            let cells = [("one".into(), copies)].into();
            let options = ServiceOptions { site: "a".into(), cells, ..Default::default() };
            let shown = format!("{} {options:?}", options.check().unwrap_err());
            assert!(shown.contains("`service.cells.one.a`") && shown.contains(culprit), "{shown}");
            assert!(!shown.contains("hunter2"), "{shown}");
        }
    }
}
