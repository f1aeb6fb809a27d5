//! Asking the system's resolver, which may take minutes and cannot be cancelled.
//!
//! Each name has at most one look-up, on a thread that nothing waits for at the end. All phones in the
//! process share it, and its answer is kept even if it comes too late for the dial that asked.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

use dns_lookup::{AddrInfoHints, SockType, getaddrinfo};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::bounds::{ADDRESSES_MAX, LOOKUPS_MAX, NAMES_MAX};

/// This name has only this address, so an IPv6 answer shows how the network maps IPv4 (RFC 7050).
const WELL_KNOWN: (&str, Ipv4Addr) = ("ipv4only.arpa", Ipv4Addr::new(192, 0, 0, 170));
/// Where an IPv4 address can lie in the bytes of the IPv6 address that stands for it (RFC 6052).
const LAYOUTS: [[usize; 4]; 6] =
    [[12, 13, 14, 15], [9, 10, 11, 12], [7, 9, 10, 11], [6, 7, 9, 10], [5, 6, 7, 9], [4, 5, 6, 7]];

/// After this long, an HTTP client takes a name's last answer in place of the next.
#[cfg(feature = "relay")]
const LAST_ANSWER_AFTER: std::time::Duration = std::time::Duration::from_millis(250);

type Answer = Result<Vec<SocketAddr>, String>;

struct Names {
    open: BTreeMap<String, watch::Receiver<Option<Answer>>>,
    answered: BTreeMap<String, Vec<SocketAddr>>,
}

static NAMES: Mutex<Names> = Mutex::new(Names { open: BTreeMap::new(), answered: BTreeMap::new() });

/// The addresses that `host:port` had when it last had any.
pub fn last_answer(name: &str) -> Vec<SocketAddr> {
    NAMES.lock().answered.get(name).cloned().unwrap_or_default()
}

/// The addresses of `host` for an HTTP client, which cannot begin with some and go on with others as a dial does.
#[cfg(feature = "relay")]
pub async fn of_host(host: &str) -> io::Result<Vec<SocketAddr>> {
    let name = format!("{host}:0");
    let (last, next) = (last_answer(&name), look_up(name));
    if last.is_empty() {
        return next.await;
    }
    Ok(tokio::time::timeout(LAST_ANSWER_AFTER, next)
        .await
        .ok()
        .and_then(Result::ok)
        .unwrap_or(last))
}

/// Has an HTTP client look names up as phones do, so an answer that is late for one request serves the next.
#[cfg(feature = "relay")]
pub struct Resolver;

#[cfg(feature = "relay")]
impl reqwest::dns::Resolve for Resolver {
    fn resolve(&self, name: reqwest::dns::Name) -> reqwest::dns::Resolving {
        Box::pin(async move { Ok(Box::new(of_host(name.as_str()).await?.into_iter()) as _) })
    }
}

/// The addresses of `host:port`. For an IPv4 address, those are what stands for it under NAT64.
pub async fn look_up(name: String) -> io::Result<Vec<SocketAddr>> {
    if name.parse().is_ok_and(|it: SocketAddr| it.is_ipv6() || it.ip().is_loopback()) {
        return Ok(Vec::new());
    }
    let mut answer = begin(name, resolve)?;
    let answer = answer.wait_for(Option::is_some).await.map_err(io::Error::other)?.clone();
    answer.unwrap_or(Ok(Vec::new())).map_err(io::Error::other)
}

pub(crate) fn begin(
    name: String,
    resolve: impl FnOnce(&str) -> io::Result<Vec<SocketAddr>> + Send + 'static,
) -> io::Result<watch::Receiver<Option<Answer>>> {
    let mut names = NAMES.lock();
    if let Some(open) = names.open.get(&name) {
        return Ok(open.clone());
    }
    if names.open.len() >= LOOKUPS_MAX {
        return Err(io::Error::other("too many names wait for the resolver"));
    }
    let ((sender, answer), asked) = (watch::channel(None), name.clone());
    std::thread::Builder::new().name("kinfold-look-up".into()).spawn(move || {
        let answer = resolve(&asked).map_err(|error| error.to_string());
        let mut names = NAMES.lock();
        names.open.remove(&asked);
        if let Ok(addresses) = &answer {
            if names.answered.len() >= NAMES_MAX {
                names.answered.pop_first();
            }
            names.answered.insert(asked, addresses.clone());
        }
        sender.send_replace(Some(answer));
    })?;
    names.open.insert(name, answer.clone());
    Ok(answer)
}

fn resolve(name: &str) -> io::Result<Vec<SocketAddr>> {
    let parts = name.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
    let (host, port) = parts.ok_or(io::ErrorKind::InvalidInput)?;
    let mut found = ask(host)?;
    // Apple's resolver maps an IPv4 address by itself. Others map only what they find under a name.
    if let [IpAddr::V4(address)] = found[..]
        && host.parse() == Ok(address)
        && has_no_route(address)
    {
        found.extend(ask(WELL_KNOWN.0)?.into_iter().filter_map(|model| match model {
            IpAddr::V6(model) => map_like(model, address).map(IpAddr::V6),
            IpAddr::V4(_) => None,
        }));
    }
    Ok(found.into_iter().take(ADDRESSES_MAX).map(|address| (address, port).into()).collect())
}

/// The standard library would parse an address itself, and never ask.
fn ask(host: &str) -> io::Result<Vec<IpAddr>> {
    let hints = AddrInfoHints { socktype: SockType::Stream.into(), ..AddrInfoHints::default() };
    getaddrinfo(Some(host), None, Some(hints))?.map(|found| Ok(found?.sockaddr.ip())).collect()
}

/// Connecting a UDP socket only picks a route, and sends nothing.
fn has_no_route(address: Ipv4Addr) -> bool {
    UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).and_then(|it| it.connect((address, 1))).is_err()
}

/// What stands for `address`, if `model` stands for the well-known one.
fn map_like(model: Ipv6Addr, address: Ipv4Addr) -> Option<Ipv6Addr> {
    let mut bytes = model.octets();
    let layout =
        LAYOUTS.iter().find(|layout| layout.map(|at| bytes[at]) == WELL_KNOWN.1.octets())?;
    layout.iter().zip(address.octets()).for_each(|(at, byte)| bytes[*at] = byte);
    Some(bytes.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_is_mapped_under_each_length_of_prefix() {
        let cases = [
            ("64:ff9b::c000:aa", Some("64:ff9b::c000:221")),
            ("2001:db8:122:344:c0:0:aa00::", Some("2001:db8:122:344:c0:2:2100::")),
            ("2001:db8:122:3c0:0:aa::", Some("2001:db8:122:3c0:0:221::")),
            ("2001:db8:122:c000:0:aa00::", Some("2001:db8:122:c000:2:2100::")),
            ("2001:db8:1c0:0:aa::", Some("2001:db8:1c0:2:21::")),
            ("2001:db8:c000:aa::", Some("2001:db8:c000:221::")),
            ("2001:db8::1", None),
        ];
        for (model, expected) in cases {
            let mapped = map_like(model.parse().unwrap(), Ipv4Addr::new(192, 0, 2, 33));
            assert_eq!(mapped, expected.map(|it| it.parse().unwrap()), "{model}");
        }
    }

    #[tokio::test]
    async fn a_name_has_one_look_up_whose_answer_outlasts_its_askers_and_a_failure() {
        let (name, found) = ("slow.invalid:1", vec![SocketAddr::from(([127, 0, 0, 1], 1))]);
        let (release, released) = std::sync::mpsc::channel();
        drop(begin(name.into(), move |_| released.recv().map_err(io::Error::other)));
        let mut second = begin(name.into(), |_| unreachable!("one is open")).unwrap();
        release.send(found.clone()).unwrap();
        second.wait_for(Option::is_some).await.unwrap();

        let mut third = begin(name.into(), |_| Err(io::ErrorKind::TimedOut.into())).unwrap();
        third.wait_for(|answer| matches!(answer, Some(Err(_)))).await.unwrap();
        assert_eq!(last_answer(name), found);
    }
}
