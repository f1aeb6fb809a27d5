//! Fitting a relay's sockets into the process's limit on open files.
//!
//! A relay that ran into that limit could neither say `busy`, nor answer `/health`, nor open a file.

use crate::net::Entry;
use crate::{Error, Result};

/// This many phones past `connections_max` get through their handshakes, each to take the place of
/// an idle one, or else to hear `busy`.
const SPARE_CONNECTIONS: usize = 1024;
/// So many descriptors, and an eighth of all, are left for files, metrics and pushes.
const KEPT_MIN: usize = 32;

/// How many sockets of each kind a relay may have.
#[derive(Debug, PartialEq)]
pub struct Sockets {
    pub connections: usize,
    pub spare: usize,
    pub handshakes: usize,
}

impl Sockets {
    /// For `connections_max` connections, or as many as fit.
    pub fn fit(connections_max: usize) -> Result<Self> {
        let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
        let limit = limit.and_then(|limit| limit.try_into().ok()).unwrap_or(usize::MAX);
        let sockets = Self::within(limit, connections_max)?;
        if sockets.connections < connections_max {
            let fitting = sockets.connections;
            tracing::warn!(limit, fitting, "the limit on open files lowers `connections_max`");
        }
        Ok(sockets)
    }

    fn within(limit: usize, connections_max: usize) -> Result<Self> {
        let all = limit.saturating_sub(KEPT_MIN + limit / 8);
        if all < 8 {
            return Err(Error::Invalid(format!(
                "a limit of {limit} open files leaves no room for `connections_max`; raise it"
            )));
        }
        let handshakes = Entry::RELAY.handshakes_max.min(all / 8);
        let spare = connections_max.min(SPARE_CONNECTIONS).min(all / 8);
        Ok(Self { connections: connections_max.min(all - handshakes - spare), spare, handshakes })
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;
    use crate::RelayOptions;

    /// 20 million people have 830,000 links, and 12 relays in 6 cells are left when a site is away.
    #[test]
    fn a_packaged_relay_holds_its_share_of_the_links_with_a_site_away() {
        let (share, cells) = (830_000usize.div_ceil(12), 6);
        let packaging = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../packaging");
        let unit = std::fs::read_to_string(packaging.join("kinfold-relay.service")).unwrap();
        let limit = unit.lines().find_map(|it| it.strip_prefix("LimitNOFILE=")?.parse().ok());
        // A cell's relay has the defaults.
        let lone = RelayOptions::load(&packaging.join("relay.toml")).unwrap();
        for options in [lone, RelayOptions::new("home")] {
            let sockets = Sockets::within(limit.unwrap(), options.phones_max()).unwrap();
            assert!(sockets.connections >= share * 4 / 3, "{sockets:?}");
            // Each phone may have a leg to every cell. The average one has its own journal and five wards'.
            assert!(options.limits.links_max >= share * cells);
            assert!(options.limits.channels_max >= share * 6 * 2);
        }
    }

    #[test]
    fn all_sockets_fit_and_an_ample_limit_changes_nothing() {
        let ample = Sockets { connections: 16_384, spare: 1024, handshakes: 2048 };
        assert_eq!(Sockets::within(65_536, 16_384), Ok(ample));
        for limit in [64, 256, 1024, 20_000] {
            let Sockets { connections, spare, handshakes } =
                Sockets::within(limit, 16_384).unwrap();
            assert!(connections + spare + handshakes + KEPT_MIN < limit && spare * handshakes > 0);
        }
        assert!(Sockets::within(40, 16_384).is_err());
    }
}
