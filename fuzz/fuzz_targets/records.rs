//! The records inside a TLS connection, and the relay lists that they carry.

#![no_main]

// The library keeps this module to itself.
#[allow(dead_code)]
#[path = "../../crates/kinfold/src/net/record.rs"]
mod record;

use kinfold::RelayList;
use kinfold_core::crypto::SigningSecret;
use kinfold_core::limits::FRAME_BYTES_MAX;
use kinfold_core::{Contact, PeerKey};
use kinfold_fuzz::Target;
use record::{Header, Kind};

kinfold_fuzz::fuzz!(Target { seeds, run });

fn seeds() -> Vec<Vec<u8>> {
    let relay = Contact { key: PeerKey([1; 32]), address: Some("relay.test:1".into()) };
    let list = RelayList::sign(1, vec![relay], &SigningSecret::from_bytes([2; 32])).unwrap();
    let body = postcard::to_stdvec(&list).unwrap();
    let headers = [(Kind::Ping, 0), (Kind::Probe, 0), (Kind::List, body.len())];
    vec![[headers.map(|(kind, bytes)| Header { kind, bytes }.encode()).concat(), body].concat()]
}

fn run(mut input: &[u8]) {
    tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(async {
        while let Ok(header) = Header::read(&mut input, FRAME_BYTES_MAX).await {
            assert_eq!(
                Header::read(&mut &header.encode()[..], FRAME_BYTES_MAX).await.unwrap(),
                header
            );
            assert!(header.bytes <= FRAME_BYTES_MAX);
            let Some(body) = input.split_off(..header.bytes) else { break };
            if let Ok(list) = postcard::from_bytes::<RelayList>(body) {
                drop(RelayList::sign(
                    list.version,
                    list.relays,
                    &SigningSecret::from_bytes([2; 32]),
                ));
            }
        }
    });
}
