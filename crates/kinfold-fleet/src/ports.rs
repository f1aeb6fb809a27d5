//! Loopback ports that stay free while the process that listens on them is down.
//!
//! They are below those that the system gives to outgoing connections. Whoever claims one holds the
//! UDP port of the same number, which keeps other claims off it and ends with its process.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;

use socket2::{Domain, Socket, Type};

const CLAIMABLE: Range<u16> = 12_000..32_000;
const TRIES: usize = 1000;

/// Consecutive ports that no other claim gets until this is dropped.
#[derive(Debug)]
pub struct Ports {
    first: u16,
    claims: Vec<UdpSocket>,
}

impl Ports {
    /// Claims `count` ports on which nothing listens.
    pub fn claim(count: u8) -> io::Result<Self> {
        let starts = CLAIMABLE.len() as u32 - u32::from(count);
        for _ in 0..TRIES {
            let first = CLAIMABLE.start
                + (getrandom::u32().map_err(|it| io::Error::other(it.to_string()))? % starts)
                    as u16;
            match Self::claim_from(first, count) {
                Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
                result => return result,
            }
        }
        Err(io::Error::new(io::ErrorKind::AddrInUse, "too few ports on 127.0.0.1 are free"))
    }

    /// Claims one port until this process ends.
    pub fn claim_for_good() -> io::Result<SocketAddr> {
        Ok(Box::leak(Box::new(Self::claim(1)?)).first())
    }

    /// The lowest of them.
    pub fn first(&self) -> SocketAddr {
        loopback(self.first)
    }

    /// All of them, from the lowest.
    pub fn addresses(&self) -> impl Iterator<Item = SocketAddr> {
        (self.first..).take(self.claims.len()).map(loopback)
    }

    fn claim_from(first: u16, count: u8) -> io::Result<Self> {
        let claims = (first..).take(count.into()).map(loopback).map(claim);
        Ok(Self { first, claims: claims.collect::<Result<_, _>>()? })
    }
}

fn loopback(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

fn claim(address: SocketAddr) -> io::Result<UdpSocket> {
    let claim = UdpSocket::bind(address)?;
    // It does not listen: a child that another thread is spawning would share that socket, and keep the port.
    let trial = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    trial.set_reuse_address(true)?;
    trial.bind(&address.into())?;
    Ok(claim)
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_claim_keeps_other_claims_off_its_ports_but_not_a_server() {
        let ports = Ports::claim(3).unwrap();
        assert_eq!(ports.addresses().count(), 3);
        for address in ports.addresses() {
            assert!(Ports::claim_from(address.port(), 1).is_err());
            TcpListener::bind(address).unwrap();
        }
    }

    #[test]
    fn a_port_on_which_a_server_listens_is_not_claimed() {
        let server = TcpListener::bind(loopback(0)).unwrap();
        assert!(Ports::claim_from(server.local_addr().unwrap().port(), 1).is_err());
    }
}
