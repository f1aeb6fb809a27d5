//! A process's descendants, as Linux shows them in `/proc`.

use std::fs;
use std::net::SocketAddr;

use rustix::param::{clock_ticks_per_second, page_size};
use rustix::process::Pid;

/// The children of a process. One that has ended has none.
pub fn children(parent: Pid) -> Vec<Pid> {
    let threads = fs::read_dir(format!("/proc/{parent}/task")).into_iter().flatten().flatten();
    let lists: String =
        threads.flat_map(|thread| fs::read_to_string(thread.path().join("children"))).collect();
    lists.split_whitespace().filter_map(|id| Pid::from_raw(id.parse().ok()?)).collect()
}

/// Visits each descendant, before it looks for that one's children.
pub fn descend(ancestor: Pid, visit: &mut impl FnMut(Pid)) {
    for child in children(ancestor) {
        visit(child);
        descend(child, visit);
    }
}

/// The CPU time of all descendants, living or dead.
pub fn cpu_seconds(ancestor: Pid) -> f64 {
    // The user and system time of a process, and then of the children that it has waited for.
    let ticks = |id: Pid, skipped: usize| -> u64 {
        let stat = fs::read_to_string(format!("/proc/{id}/stat")).unwrap_or_default();
        let fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
        fields.skip(11).take(4).skip(skipped).flat_map(str::parse::<u64>).sum()
    };
    let mut total = ticks(ancestor, 2);
    descend(ancestor, &mut |id| total += ticks(id, 0));
    total as f64 / clock_ticks_per_second() as f64
}

/// The resident memory of all descendants. Of what they may share, only the largest part counts.
pub fn resident_bytes(ancestor: Pid) -> u64 {
    let (mut own, mut shared_max) = (0, 0);
    descend(ancestor, &mut |id| {
        let sizes = fs::read_to_string(format!("/proc/{id}/statm")).unwrap_or_default();
        let pages: Vec<u64> = sizes.split_whitespace().flat_map(str::parse).collect();
        if let [_, resident, shared, ..] = pages[..] {
            own += resident.saturating_sub(shared);
            shared_max = shared.max(shared_max);
        }
    });
    (own + shared_max) * page_size() as u64
}

/// The machine's TCP sockets at one moment.
pub struct Sockets(String);

impl Sockets {
    pub fn list() -> Self {
        Self(fs::read_to_string("/proc/net/tcp").unwrap_or_default())
    }

    /// Which of `ancestors` has a descendant that holds the socket with these two ends.
    pub fn holder<T>(
        &self,
        ends: [SocketAddr; 2],
        mut ancestors: impl Iterator<Item = (T, Pid)>,
    ) -> Option<T> {
        let ends = ends.map(|end| match end {
            SocketAddr::V4(end) => {
                format!("{:08X}:{:04X}", u32::from_ne_bytes(end.ip().octets()), end.port())
            }
            SocketAddr::V6(_) => end.to_string(),
        });
        let inode = self.0.split_once(&ends.join(" "))?.1.split_whitespace().nth(6)?;
        let name = format!("socket:[{inode}]");
        let holds = |id: Pid| {
            let mut files = fs::read_dir(format!("/proc/{id}/fd")).into_iter().flatten().flatten();
            files.any(|file| fs::read_link(file.path()).is_ok_and(|to| to.as_os_str() == &*name))
        };
        ancestors.find_map(|(holder, ancestor)| {
            let mut found = false;
            descend(ancestor, &mut |id| found = found || holds(id));
            found.then_some(holder)
        })
    }
}
