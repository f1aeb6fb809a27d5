//! A process's descendants, as Linux shows them in `/proc`.

use std::fs;
use std::io::{self, Read, Write};
use std::net::SocketAddrV4;
use std::time::Duration;

use rustix::param::{clock_ticks_per_second, page_size};
use rustix::process::{Pid, Signal, kill_process};
use socket2::{Socket, Type};

/// About how long [`freeze`] waits at most.
const FREEZE_MS_MAX: u32 = 2000;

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

/// Stops a process, and returns once none of its threads runs.
pub fn freeze(id: Pid) {
    let runs = |thread: fs::DirEntry| {
        let stat = fs::read_to_string(thread.path().join("stat")).unwrap_or_default();
        stat.rsplit(") ").next().is_some_and(|state| state.starts_with(['R', 'S', 'D']))
    };
    let threads = || fs::read_dir(format!("/proc/{id}/task")).into_iter().flatten().flatten();
    // A parent in `vfork` waits for its child, and may so never stop.
    let mut polls = 0..FREEZE_MS_MAX;
    while kill_process(id, Signal::STOP).is_ok() && threads().any(runs) && polls.next().is_some() {
        std::thread::sleep(Duration::from_millis(1));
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

/// Whether a descendant holds the socket with this inode.
pub fn holds_socket(ancestor: Pid, inode: u32) -> bool {
    let name = format!("socket:[{inode}]");
    let holds = |id: Pid| {
        let mut files = fs::read_dir(format!("/proc/{id}/fd")).into_iter().flatten().flatten();
        files.any(|file| fs::read_link(file.path()).is_ok_and(|to| to.as_os_str() == &*name))
    };
    let mut found = false;
    descend(ancestor, &mut |id| found = found || holds(id));
    found
}

/// The inode of the local TCP socket with these two ends, by the one request of `sock_diag(7)` that
/// names a single socket. `/proc/net/tcp` lists them all, which can take a second.
pub fn socket_inode(own: SocketAddrV4, peer: SocketAddrV4) -> io::Result<u32> {
    const AF_NETLINK: i32 = 16;
    const NETLINK_SOCK_DIAG: i32 = 4;
    const SOCK_DIAG_BY_FAMILY: [u8; 2] = 20_u16.to_ne_bytes();
    const NLM_F_REQUEST: [u8; 2] = 1_u16.to_ne_bytes();
    const TCP_OVER_IPV4: [u8; 4] = [2, 6, 0, 0];
    let header =
        [&72_u32.to_ne_bytes()[..], &SOCK_DIAG_BY_FAMILY, &NLM_F_REQUEST, &[0; 8]].concat();
    let (any_state, any_interface, any_cookie) = ([0xff; 4], [0; 4], [0xff; 8]);
    let ports = [own, peer].map(|end| end.port().to_be_bytes()).concat();
    let hosts = [own, peer].map(|end| [&end.ip().octets()[..], &[0; 12]].concat()).concat();
    let parts =
        [&header[..], &TCP_OVER_IPV4, &any_state, &ports, &hosts, &any_interface, &any_cookie];

    let mut kernel = Socket::new(AF_NETLINK.into(), Type::DGRAM, Some(NETLINK_SOCK_DIAG.into()))?;
    kernel.write_all(&parts.concat())?;
    let mut answer = [0; 88];
    kernel.read_exact(&mut answer)?;
    match answer {
        [.., a, b, c, d] if answer[4..6] == SOCK_DIAG_BY_FAMILY => {
            Ok(u32::from_ne_bytes([a, b, c, d]))
        }
        _ => Err(io::ErrorKind::NotFound.into()),
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::net::{SocketAddr, TcpListener, TcpStream};
    use std::os::fd::OwnedFd;
    use std::process::Command;

    use super::*;

    #[test]
    fn a_connection_is_traced_to_the_descendant_that_holds_it() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let dialled = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (Ok(SocketAddr::V4(own)), Ok(SocketAddr::V4(peer))) =
            (dialled.local_addr(), dialled.peer_addr())
        else {
            panic!("loopback has IPv4");
        };
        let (inode, me) = (socket_inode(own, peer).unwrap(), rustix::process::getpid());
        let mut child = Command::new("cat").stdin(OwnedFd::from(dialled)).spawn().unwrap();
        assert!(holds_socket(me, inode) && !holds_socket(Pid::from_child(&child), inode));
        assert!(socket_inode(own, own).is_err());
        child.kill().and_then(|()| child.wait()).unwrap();
    }
}
