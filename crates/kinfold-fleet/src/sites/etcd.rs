//! etcd, in which the Patronis agree on each cell's primary.

use std::path::Path;

use anyhow::Context;
use itertools::Itertools;

use super::recipe::Recipe;
use super::secrets::Secrets;
use super::{Layout, Server, programs};
use crate::relaying::SITES;

/// docs/deploying.md says why.
const NEEDED_FLAGS: &str = "--pre-vote --auto-compaction-retention=1";

/// A member that `rejoins` has lost its disk, and has been made known again by [`replace_member`].
pub fn recipe(layout: &Layout, secrets: &Secrets, site: usize, rejoins: bool) -> Recipe {
    let member = |site| format!("{}={}", Server::Etcd(site), peer_url(layout, site));
    let (name, members) = (Server::Etcd(site), (0..SITES).map(member).join(","));
    let (clients, peers) = (layout.etcd_clients(site), layout.etcd_peers(site).inner);
    let (url, state) = (peer_url(layout, site), if rejoins { "existing" } else { "new" });
    let line = format!(
        "etcd --name={name} --data-dir=data --logger=zap {NEEDED_FLAGS}
         --listen-client-urls=https://{clients} --advertise-client-urls=https://{clients}
         --listen-peer-urls=https://{peers} --initial-advertise-peer-urls={url}
         --initial-cluster={members} --initial-cluster-state={state}
         --cert-file=server.pem --key-file=server.key --trusted-ca-file=ca.pem --client-cert-auth
         --peer-cert-file=server.pem --peer-key-file=server.key --peer-trusted-ca-file=ca.pem
         --peer-client-cert-auth"
    );
    Recipe::new(&line, secrets.tls_files())
}

/// Has the etcd of site `asked`, whose folder is given, forget the votes of `site` and expect it
/// anew. A repeat is harmless.
pub fn replace_member(
    layout: &Layout,
    asked: usize,
    folder: &Path,
    site: usize,
) -> anyhow::Result<()> {
    let member = |words: &[&str]| etcdctl(layout, asked, folder, &[&["member"], words].concat());
    let url = peer_url(layout, site);
    if let Some(old) = member(&["list"])?.lines().find(|line| line.contains(&url)) {
        member(&["remove", old.split(',').next().context("etcdctl lists no id")?])?;
    }
    member(&["add", &Server::Etcd(site).to_string(), "--peer-urls", &url]).map(drop)
}

/// Fails unless the etcd of `site`, whose folder is given, is part of a quorum.
pub fn check(layout: &Layout, site: usize, folder: &Path) -> anyhow::Result<()> {
    etcdctl(layout, site, folder, &["endpoint", "health"]).map(drop)
}

fn etcdctl(layout: &Layout, site: usize, folder: &Path, words: &[&str]) -> anyhow::Result<String> {
    let mut command = programs::command("etcdctl");
    command.current_dir(folder).arg(format!("--endpoints={}", layout.etcd_clients(site)));
    command.args(["--cacert=ca.pem", "--cert=server.pem", "--key=server.key"]);
    programs::output(command.args(words))
}

fn peer_url(layout: &Layout, site: usize) -> String {
    format!("https://{}", layout.etcd_peers(site).outer)
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_manual_names_each_flag_that_a_failover_needs() {
        let manual = include_str!("../../../../docs/deploying.md");
        super::NEEDED_FLAGS.split(' ').for_each(|flag| assert!(manual.contains(flag), "{flag}"));
    }
}
