//! The settings that make a relay part of a service of cells.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};

use kinfold_core::layout::Post;
use kinfold_core::{Keep, Mailboxes};
use serde::{Deserialize, Serialize};

use super::{LAYOUT, NEW_CELL, OWN_KEY};
use crate::{Error, RelayOptions, Result};

/// The table `[cells]` of a relay's settings. With it, `key_file` is the key of the whole service.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CellsOptions {
    /// The service's layout: `layout.toml`. The relay writes each later one to it.
    pub layout_file: PathBuf,
    /// The key by which the layout knows this relay, and which no other machine may have: `own.key`.
    pub own_key_file: PathBuf,
    /// Where other relays connect: the port of its address in the layout, on every interface unless that
    /// address is on loopback.
    pub listen: Option<SocketAddr>,
}

impl Default for CellsOptions {
    fn default() -> Self {
        Self { layout_file: LAYOUT.into(), own_key_file: OWN_KEY.into(), listen: None }
    }
}

impl CellsOptions {
    /// Refuses the relay's other settings if they do not go with cells.
    pub(crate) fn check(&self, relay: &RelayOptions) -> Result<()> {
        let invalid = |why: &str| Err(Error::Invalid(why.into()));
        if relay.bucket.as_ref().is_some_and(|bucket| bucket.keep == Keep::UntilHeld) {
            return invalid(
                "`keep = \"until_held\"` does not go with `[cells]`: a relay that has dropped \
                 facts could not fill its twins",
            );
        }
        if relay.is_in_data(&self.own_key_file) || relay.is_in_data(&self.layout_file) {
            return invalid(
                "`cells.own_key_file` and `cells.layout_file` must be outside `data`, so that \
                 they outlive the mailboxes",
            );
        }
        Ok(())
    }

    /// Exempts the first disk of a relay of a new cell, and no later one, from being refilled by sure twins.
    pub(crate) fn exempt_first_disk(&self, mailboxes: &Mailboxes) -> Result<()> {
        let path = self.own_key_file.with_file_name(NEW_CELL);
        if !path.exists() {
            return Ok(());
        }
        if mailboxes.journal_count()? == 0 {
            mailboxes.exempt_disk()?;
        }
        if let Err(error) = std::fs::remove_file(&path) {
            let path = path.display();
            tracing::warn!(%error, %path, "delete this file, or an emptied disk will pass for an old one");
        }
        Ok(())
    }

    /// Where the relay at `post` listens for other relays, which cannot be where it does for phones.
    pub(crate) fn listen_for(&self, post: &Post, relay: &RelayOptions) -> Result<SocketAddr> {
        let port = post.address.rsplit(':').next().and_then(|it| it.parse().ok()).unwrap_or(0);
        let listen = self.listen.unwrap_or(match post.address.parse::<SocketAddr>() {
            Ok(address) if address.ip().is_loopback() => address,
            Ok(SocketAddr::V6(_)) => (Ipv6Addr::UNSPECIFIED, port).into(),
            // A name may stand for either family, and this socket takes both.
            Err(_) if has_ipv6() => (Ipv6Addr::UNSPECIFIED, port).into(),
            _ => (Ipv4Addr::UNSPECIFIED, port).into(),
        });
        let is_shared = |other: SocketAddr| {
            let has_any = [listen, other].iter().any(|it| it.ip().is_unspecified());
            listen.port() == other.port() && (has_any || listen.ip() == other.ip())
        };
        match (listen.port(), is_shared(relay.listen), relay.metrics.is_some_and(is_shared)) {
            (0, ..) => Err("`cells.listen` needs a port that other relays can know".into()),
            (_, true, _) => {
                Err(format!("relays connect at {listen}, so `listen` needs another port"))
            }
            (.., true) => {
                Err(format!("relays connect at {listen}, so `metrics` needs another port"))
            }
            _ => Ok(listen),
        }
        .map_err(Error::Invalid)
    }

    pub(crate) fn within(self, folder: &Path) -> Self {
        Self {
            layout_file: folder.join(self.layout_file),
            own_key_file: folder.join(self.own_key_file),
            ..self
        }
    }
}

fn has_ipv6() -> bool {
    socket2::Socket::new(socket2::Domain::IPV6, socket2::Type::STREAM, None).is_ok()
}

#[test]
fn a_relay_with_a_name_listens_for_both_families() {
    use kinfold_core::PeerKey;
    use kinfold_core::crypto::SigningSecret;
    use kinfold_core::layout::{Layout, Plan};

    let addresses = ["a.relays.test:7441", "fd00::1:7441", "192.0.2.1:7441"];
    let relays = (0..).zip(addresses).map(|(key, at)| (PeerKey([key; 32]), at.to_owned()));
    let secret = SigningSecret::from_bytes([9; 32]);
    let layout = Layout::sign(1, Plan::in_turn(1, relays), PeerKey([8; 32]), &secret).unwrap();
    let is_ipv6 = |key| {
        let post = layout.relay_with(PeerKey([key; 32])).unwrap();
        CellsOptions::default().listen_for(post, &RelayOptions::new("home")).unwrap().is_ipv6()
    };
    assert_eq!([0, 1, 2].map(is_ipv6), [has_ipv6(), has_ipv6(), false]);
}
