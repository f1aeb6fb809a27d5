//! The servers of a service, and where each one listens.

use std::fmt;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::relaying::{SITES, site_of};

/// What settings files call the sites.
pub const SITE_NAMES: [&str; SITES] = ["a", "b", "c"];

/// One program of a service, with all the processes that it starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs)]
pub enum Server {
    /// The etcd of this site.
    Etcd(usize),
    /// One copy of a cell: Patroni and its PostgreSQL.
    Copy { cell: usize, site: usize },
    /// The relay with this index.
    Relay(usize),
    /// The S3 server, which is in no site.
    Bucket,
}

/// The addresses of a service. Each site has an IP address, and uses the same ports on it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Layout {
    /// Each site's address.
    pub sites: [Ipv4Addr; SITES],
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
            Self::Etcd(site) | Self::Copy { site, .. } => Some(site),
            Self::Relay(index) => Some(site_of(index)),
            Self::Bucket => None,
        }
    }
}

impl fmt::Display for Server {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Etcd(site) => write!(f, "etcd-{}", SITE_NAMES[site]),
            Self::Copy { cell, site } => write!(f, "{}-{}", cell_name(cell), SITE_NAMES[site]),
            Self::Relay(index) => write!(f, "relay-{index}"),
            Self::Bucket => write!(f, "bucket"),
        }
    }
}

/// What settings files call a cell.
pub fn cell_name(cell: usize) -> String {
    format!("cell{cell}")
}

impl Layout {
    /// The numbers that [`Layout::on_loopback`] takes.
    pub(super) const NUMBERS: RangeInclusive<u8> = 16..=250;

    /// Services with different numbers share no address. SeaweedFS names sockets in `/tmp` after
    /// its ports alone, so they share none of those either.
    pub(super) fn on_loopback(number: u8) -> Self {
        let host = |last| Ipv4Addr::new(127, number, 0, last);
        let bucket = (host(4), 61_000 + 8 * u16::from(number)).into();
        Self { sites: [1, 2, 3].map(host), bucket }
    }

    /// Where phones reach a site's relays.
    pub fn door(&self, site: usize) -> SocketAddr {
        self.at(site, 7500)
    }

    /// Where a site's Patronis reach its etcd.
    pub fn etcd_clients(&self, site: usize) -> SocketAddr {
        self.at(site, 7501)
    }

    /// Where a site's etcd meets the others.
    pub fn etcd_peers(&self, site: usize) -> Port {
        self.port(site, 7502)
    }

    /// One copy's PostgreSQL.
    pub fn postgres(&self, cell: usize, site: usize) -> Port {
        self.port(site, 7510 + 4 * cell)
    }

    /// One copy's Patroni.
    pub fn patroni(&self, cell: usize, site: usize) -> Port {
        self.port(site, 7512 + 4 * cell)
    }

    /// Where a relay listens, behind its site's door.
    pub fn relay(&self, index: usize) -> SocketAddr {
        self.at(site_of(index), 7600 + index / SITES)
    }

    /// Where a relay answers `/metrics` and `/health`.
    pub fn metrics(&self, index: usize) -> SocketAddr {
        self.at(site_of(index), 7700 + index / SITES)
    }

    fn port(&self, site: usize, port: usize) -> Port {
        Port { inner: self.at(site, port), outer: self.at(site, port + 1) }
    }

    fn at(&self, site: usize, port: usize) -> SocketAddr {
        (self.sites[site], port as u16).into()
    }
}
