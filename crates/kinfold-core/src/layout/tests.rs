use super::*;
use crate::ids::{decode, encode};
use crate::limits::PARTITIONS;

const SERVICE: PeerKey = PeerKey([0xee; 32]);

fn secret() -> SigningSecret {
    SigningSecret::from_bytes([1; 32])
}

fn plan(cells: usize, relays: u8) -> Plan {
    Plan::in_turn(cells, (0..relays).map(|it| (PeerKey([it; 32]), format!("host-{it}:1"))))
}

#[test]
fn a_new_service_deals_its_partitions_evenly_and_its_relays_in_turn() {
    for cells in 1..=7 {
        let layout = Layout::sign(1, plan(cells, 23), SERVICE, &secret()).unwrap();
        assert_eq!(layout.cells().len(), cells);
        for cell in layout.cells() {
            assert!(layout.partitions_of(cell).count().abs_diff(PARTITIONS / cells) <= 1);
        }
        assert_eq!(usize::from(layout.cell_of(&[0xff; 32])), cells - 1);
    }
    let layout = Layout::sign(1, plan(2, 7), SERVICE, &secret()).unwrap();
    let twins = |key: u8| {
        let relay = layout.relay_with(PeerKey([key; 32])).unwrap();
        Vec::from_iter(layout.twins_of(relay).map(|it| (it.name.as_str(), it.site)))
    };
    assert_eq!(twins(4), [("relay-5", Site::C), ("relay-3", Site::A)]);
    assert_eq!(twins(6), []);
}

#[test]
fn a_layout_decodes_only_as_it_was_signed() {
    let layout = Layout::sign(3, plan(2, 6), SERVICE, &secret()).unwrap();
    let bytes = encode(&layout);
    assert_eq!(decode(&bytes), Some(layout.clone()));
    for at in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[at] ^= 1;
        assert_eq!(decode::<Layout>(&changed), None, "byte {at}");
    }
    let text = serde_json::to_string(&layout).unwrap();
    let read = |text: &str| serde_json::from_str::<Layout>(text).map_err(|it| it.to_string());
    assert_eq!(read(&text), Ok(layout.clone()));
    assert!(read(&text.replace("host-1", "host-9")).unwrap_err().contains("after it was signed"));
    assert!(read(&text.replace("\"format\":1", "\"format\":2")).unwrap_err().contains("release"));
    assert_ne!(Layout::sign(4, plan(2, 6), SERVICE, &secret()).unwrap().digest(), layout.digest());
}

#[test]
fn a_bad_plan_is_refused_with_its_cause() {
    type Mistake = fn(&mut Plan);
    let cases: [(Mistake, &str); 19] = [
        (|it| _ = it.sites.pop(), "three sites, and not 2"),
        (|it| it.sites[2] = "a".into(), "two sites have the name a"),
        (|it| it.relays[0].name = "../a".into(), "not \"../a\""),
        (|it| it.relays[0].name = "relay-1".into(), "two relays have the name relay-1"),
        (|it| it.relays[0].key = it.relays[6].key, "two relays have the key 0606"),
        (|it| it.relays[0].key = SERVICE, "relay-0 has the service's key"),
        (|it| it.relays[0].address = "HOST-1:1".into(), "two relays have the address host-1:1"),
        (|it| it.relays[0].address = "0.0.0.0:1".into(), "relay-0 needs one host:port"),
        (|it| it.relays[0].address = "a:1+b:1".into(), "relay-0 needs one host:port"),
        (|it| it.relays[0].address = "host".into(), "relay-0 needs one host:port"),
        (|it| it.relays[0].site = "d".into(), "the sites are a, b, c"),
        (|it| it.relays[6].cell = Some(1), "cell 1 has both relay-3 and relay-6 in site a"),
        (|it| it.relays[4].cell = None, "cell 1 has no relay in site b"),
        (|it| it.relays.clear(), "needs a cell"),
        (|it| it.relays.resize(2000, it.relays[0].clone()), "at most"),
        (|it| it.holdings[1].cell = 2, "cell 2 holds 512-1023, but has no relays"),
        (|it| it.holdings[1].generation = 0, "generation of 512-1023"),
        (|it| it.holdings[1].partitions = "511-1023".parse().unwrap(), "511 is held twice"),
        (|it| it.holdings[1].partitions = "513-1023".parse().unwrap(), "holds partition 512"),
    ];
    for (mistake, cause) in cases {
        let mut plan = plan(2, 7);
        mistake(&mut plan);
        let error = Layout::sign(1, plan, SERVICE, &secret()).unwrap_err().to_string();
        assert!(error.contains(cause), "{error}");
    }
    assert!(Layout::sign(0, plan(1, 3), SERVICE, &secret()).is_err());
    for text in ["", "1024", "5-4", "-1", "1-", "1-2-3"] {
        assert!(text.parse::<Partitions>().is_err(), "{text}");
    }
}
