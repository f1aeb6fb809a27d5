//! The servers of a service, and where each one listens.

use std::collections::BTreeMap;
use std::fmt;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::ops::RangeInclusive;

use anyhow::Context;
use serde::{Deserialize, Serialize};

use crate::relaying::{SITES, site_of};

/// One program of a service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Server {
    /// The relay with this index.
    Relay(usize),
    /// The S3 server, which is in no site.
    Bucket,
}

/// The addresses of a service. Each site has an IP address, and uses the same ports on it, unless
/// each server is listed with an address of its own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Layout {
    sites: Vec<Ipv4Addr>,
    #[serde(skip)]
    listed: BTreeMap<Server, SocketAddr>,
    /// Where the S3 server answers. It also uses the next seven ports.
    pub bucket: SocketAddr,
}

/// A port that other sites dial.
#[derive(Clone, Copy, Debug)]
pub struct Port {
    /// Where its server listens.
    pub inner: SocketAddr,
    /// What the others are told: a gate that leads there.
    pub outer: SocketAddr,
}

impl Server {
    /// The site that it is in.
    pub fn site(self) -> Option<usize> {
        match self {
            Self::Relay(index) => Some(site_of(index)),
            Self::Bucket => None,
        }
    }
}

impl fmt::Display for Server {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Relay(index) => write!(f, "relay-{index}"),
            Self::Bucket => write!(f, "bucket"),
        }
    }
}

impl Layout {
    /// The numbers that [`Layout::on_loopback`] takes.
    pub(super) const NUMBERS: RangeInclusive<u8> = 16..=250;

    /// Services with different numbers share no address. SeaweedFS names sockets in `/tmp` after
    /// its ports alone, so they share none of those either.
    pub(super) fn on_loopback(number: u8) -> Self {
        let host = |last| Ipv4Addr::new(127, number, 0, last);
        let bucket = (host(4), 61_000 + 8 * u16::from(number)).into();
        Self { sites: [1, 2, 3].map(host).into(), listed: BTreeMap::new(), bucket }
    }

    /// For servers that reach each other with no gates, and have no doors. A relay uses its port and
    /// the next two. The S3 server leaves two free, and uses the eight after them.
    pub(crate) fn listed(listed: BTreeMap<Server, SocketAddr>) -> anyhow::Result<Self> {
        let first = listed.get(&Server::Bucket).filter(|it| it.port() < u16::MAX - 10);
        let first = first.context("the S3 server needs an address with ten ports")?;
        Ok(Self { sites: Vec::new(), bucket: (first.ip(), first.port() + 2).into(), listed })
    }

    /// The IP address of a server.
    pub(crate) fn host(&self, server: Server) -> IpAddr {
        self.port(server, 0, 0).inner.ip()
    }

    /// Where phones reach a site's relays.
    pub fn door(&self, site: usize) -> SocketAddr {
        (self.sites[site], 7500).into()
    }

    /// Where twins reach the S3 server.
    pub fn bucket_gate(&self) -> Port {
        let outer =
            if self.listed.is_empty() { (self.bucket.ip(), 7500).into() } else { self.bucket };
        Port { inner: self.bucket, outer }
    }

    /// Where a relay listens, behind its site's door.
    pub fn relay(&self, index: usize) -> SocketAddr {
        self.port(Server::Relay(index), 0, 7600 + index / SITES).inner
    }

    /// Where a relay answers `/metrics` and `/health`.
    pub fn metrics(&self, index: usize) -> SocketAddr {
        self.port(Server::Relay(index), 1, 7700 + index / SITES).inner
    }

    /// Where a relay meets its twins.
    pub fn twins(&self, index: usize) -> Port {
        self.port(Server::Relay(index), 2, 7800 + 2 * (index / SITES))
    }

    /// A server's first, second or third port. In a site that has one address, that is `port`.
    fn port(&self, server: Server, nth: u16, port: usize) -> Port {
        if let Some(listed) = self.listed.get(&server) {
            let address = (listed.ip(), listed.port() + nth).into();
            return Port { inner: address, outer: address };
        }
        let host = server.site().map_or(self.bucket.ip(), |site| self.sites[site].into());
        Port { inner: (host, port as u16).into(), outer: (host, port as u16 + 1).into() }
    }
}
