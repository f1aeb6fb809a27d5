//! What a relay of a move's new cell tells the command, and what one of its former cell keeps.

use super::*;
use crate::layout::{Move, Stage};
use crate::relay::mailbox::Share;
use crate::relay::twins::wire::Goods;
use crate::{Arrival, Revision, TwinEnd, TwinLink};

/// A relay amid the copy of a move from cell 0 to cell 1.
fn relay_on(depot: StoreDepot, cell: crate::Cell, site: Site) -> Arc<Mailboxes> {
    let mut plan = Plan::in_turn(2, (0..6).map(|it| (PeerKey([it; 32]), format!("host-{it}:1"))));
    let partitions = vec!["7".to_owned().try_into().unwrap()];
    plan.moving = Some(Move { number: 2, partitions, from: 0, to: 1, stage: Stage::Copying });
    let layout = Layout::sign(2, plan, PeerKey([8; 32]), &SigningSecret::from_bytes([9; 32]));
    let membership = Membership { layout: Arc::new(layout.unwrap()), cell, site };
    Mailboxes::in_cell(Box::new(depot), Limits::relay(), 1 << 20, 1, membership)
}

fn depot() -> StoreDepot {
    StoreDepot::new(MemoryDisk::default().store()).unwrap()
}

#[test]
fn a_new_relay_whose_disk_is_full_gives_up_the_copy() {
    let (new, now) = (relay_on(depot().full_while(Arc::new(true.into())), 1, A), Trio::new().now());
    new.tend(now).unwrap();
    assert_eq!(new.cell_figures(now).unwrap().arrival, Some(Arrival::Full));
}

#[test]
fn a_new_relay_whose_disk_has_been_freed_goes_on_with_the_copy() {
    let (is_full, now) = (Arc::new(std::sync::atomic::AtomicBool::new(true)), Trio::new().now());
    let new = relay_on(depot().full_while(is_full.clone()), 1, A);
    new.tend(now).unwrap();
    is_full.store(false, std::sync::atomic::Ordering::SeqCst);
    new.tend(now).unwrap();
    assert_eq!(new.cell_figures(now).unwrap().arrival, Some(Arrival::Unlinked));
}

#[test]
fn a_new_relay_names_the_release_if_the_former_ones_are_not_upgraded() {
    let (new, now) = (relay_on(depot(), 1, A), Trio::new().now());
    let links =
        [A, B].map(|to| TwinLink::new(&new, (to, TwinLane::Move, Revision::FIRST), None, now));
    assert!(links.iter().all(|it| it.end() == Some(TwinEnd::NeedsUpgrade)));
    let arrival = new.cell_figures(now).unwrap().arrival.unwrap();
    assert!(arrival.to_string().contains("run its release"), "{arrival}");
}

#[test]
fn a_new_relay_is_unlinked_until_it_reaches_two_former_ones() {
    let (relay, now) = (|cell, site| relay_on(depot(), cell, site), Trio::new().now());
    let (new, mut links) = (relay(1, A), Vec::new());
    for site in [A, B] {
        assert_eq!(new.cell_figures(now).unwrap().arrival, Some(Arrival::Unlinked));
        let link = |from, to| TwinLink::new(from, (to, TwinLane::Move, Revision::OWN), None, now);
        let former = relay(0, site);
        let (near, far) = (link(&new, site), link(&former, A));
        near.receive(&far.take_frame().unwrap(), now).unwrap();
        links.push(near);
    }
    assert!(matches!(new.cell_figures(now).unwrap().arrival, Some(Arrival::Copying { .. })));
}

#[test]
fn a_relay_takes_no_mailbox_of_another_cell_from_a_twin() {
    let (people, now, mut messages) = (People::new(1), Trio::new().now(), Vec::new());
    Message::Commit(0, Box::new(Beginning::Genesis(people.genesis.clone()))).write(&mut messages);
    let foreign = [0, 1].map(|cell| {
        let relay = relay_on(depot(), cell, A);
        let goods = (Goods { messages: &messages, slip: &[] }, Share::Part);
        relay.locked(people.id, |it| it.take_from_twin(&relay, goods, now)).unwrap();
        let is_foreign = relay.is_foreign(people.id);
        assert_eq!(relay.next_journal(None).unwrap().is_none(), is_foreign);
        is_foreign
    });
    assert_ne!(foreign[0], foreign[1]);
}
