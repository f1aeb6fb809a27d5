//! A service's layout as a file and as relays send it, and the plans that an operator may sign.

#![no_main]

use kinfold_core::PeerKey;
use kinfold_core::crypto::SigningSecret;
use kinfold_core::layout::{Layout, Partition, Plan, Site};
use kinfold_fuzz::Target;

kinfold_fuzz::fuzz!(Target { seeds, run });

fn secret() -> SigningSecret {
    SigningSecret::from_bytes([9; 32])
}

fn genuine() -> Layout {
    let relays = (0..7).map(|it| (PeerKey([it; 32]), format!("relay-{it}.test:1")));
    Layout::sign(1, Plan::in_turn(2, relays), PeerKey([0xee; 32]), &secret()).unwrap()
}

fn seeds() -> Vec<Vec<u8>> {
    let layout = genuine();
    vec![
        toml::to_string(&layout).unwrap().into(),
        postcard::to_stdvec(&layout).unwrap(),
        toml::to_string(layout.plan()).unwrap().into(),
        postcard::to_stdvec(layout.plan()).unwrap(),
    ]
}

fn read<T: serde::de::DeserializeOwned>(input: &[u8]) -> impl Iterator<Item = T> {
    toml::from_slice(input).ok().into_iter().chain(postcard::from_bytes(input).ok())
}

fn run(input: &[u8]) {
    for layout in read::<Layout>(input) {
        assert_eq!(layout, genuine(), "a forged layout is read");
    }
    for layout in read(input).flat_map(|plan| Layout::sign(1, plan, PeerKey([0xee; 32]), &secret()))
    {
        for partition in Partition::all() {
            let cell = layout.holding(partition).cell;
            assert!(Site::ALL.iter().all(|site| layout.relay_of(cell, *site).is_some()));
        }
        assert_eq!(toml::from_str(&toml::to_string(&layout).unwrap()), Ok(layout));
    }
}
