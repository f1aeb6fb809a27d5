//! Letters about pushes from a relay that has proved its key, and may be broken all the same.
//!
//! They reach one relay of a running cell, on the real legs, while it has a push to plan.

use std::sync::{Arc, LazyLock};

use super::super::record::{Change, Need};
use super::super::{Event, Note, PushBudget, PushWays, Waking};
use super::claims::Claim;
use super::copy::Copy;
use super::wire::{Letter, Tiding};
use crate::ids::encode;
use crate::layout::{Layout, Plan};
use crate::limits::{Limits, PARTITIONS};
use crate::memory::MemoryDisk;
use crate::relay::{Membership, RelayNode, TrunkOutput, TwinLane, TwinOutput, lock};
use crate::wire::Serial;
use crate::{PeerKey, PushFate, PushToken, Result, Time, Turns, samples};

/// The three of the first cell, and one of the second. Each one's key repeats its number.
const RELAYS: usize = 4;
/// Its record belongs in the first cell.
const PHONE: PeerKey = PeerKey([7; 32]);

static LAYOUT: LazyLock<Arc<Layout>> = LazyLock::new(|| {
    let relays = (0..6).map(|it| (PeerKey([it; 32]), format!("host-{it}:1")));
    Layout::sign(1, Plan::in_turn(2, relays), PeerKey([0xee; 32]), &samples::secret())
        .expect("it is sound")
        .into()
});

/// A frame with a letter of each kind, from a twin and from the other cell.
pub(crate) fn seeds() -> Result<Vec<Vec<u8>>> {
    let (phone, mut service) = (PHONE, Service::new()?);
    let (copy, claim) = (service.copy()?, Claim { id: 1, lasts_ms: 1_000 });
    let (print, claims) = (copy.print(), vec![claim]);
    let wanted = Tiding::Wanted { need: Need::Acknowledgement, is_spare: false, turns: None };
    let tidings = [Tiding::Heard, Tiding::Member, wanted, Tiding::Unwanted(Need::Agreement)];
    let readings = lock(&service.waking(1).shared).as_ref().map(|it| it.clock.readings(0));
    let letters = [
        Letter::Hello(readings.expect("it has planned")),
        Letter::Notes { phone, look: 1, notes: tidings.map(|it| (it, 1)).into() },
        Letter::Noted { phone, look: 1 },
        Letter::Copy { phone, replaces: vec![print], copy: copy.into() },
        Letter::Has { phone, print },
        Letter::Holds { phone, print, is_equal: true },
        Letter::Claim { phone, claim },
        Letter::Claims { phone, id: 1, claims: claims.clone(), blind_ms: 1 },
        Letter::Settle { phone, claim },
        Letter::Recall { page: 1, last: Some(phone) },
        Letter::Recalled { page: 1, claims: vec![(phone, claims)], blind_ms: vec![0; PARTITIONS] },
    ];
    Ok(letters.iter().flat_map(|it| [0u8, 2].map(|from| encode(&(from, 6u8, it)))).collect())
}

/// Each frame says who sends it and how many seconds then pass, and the rest is letters.
/// Returns how many pushes have left.
pub(crate) fn play<'a>(frames: impl Iterator<Item = &'a [u8]>) -> Result<usize> {
    let mut service = Service::new()?;
    for frame in frames {
        let [from, seconds, letters @ ..] = frame else { continue };
        let sender = service.waking(1 + usize::from(*from) % (RELAYS - 1));
        lock(&sender.shared).iter_mut().for_each(|it| it.couriers.send(PeerKey([0; 32]), letters));
        service.pass(0)?;
        service.pass(u64::from(*seconds))?;
    }
    service.pass(1).map(|()| service.pushes)
}

struct Service {
    relays: Vec<RelayNode>,
    now: Time,
    pushes: usize,
}

impl Service {
    /// The phone has a token, and an agreement waits for it.
    fn new() -> Result<Self> {
        let now = Time::at(1_800_000_000);
        let open = |index: usize| {
            let (layout, post) = (LAYOUT.clone(), LAYOUT.relays()[index].clone());
            let (cell, store) = (post.cell.unwrap_or_default(), MemoryDisk::default().store());
            let membership = Membership { layout: layout.clone(), cell, site: post.site };
            let mut relay = RelayNode::in_cell(store, Limits::relay(), membership, now)?;
            let ways = PushWays { by_token: Some(Box::new(|_| Ok(()))), ..PushWays::default() };
            relay.mailboxes().wake_phones(Waking::new(PushBudget::default(), ways, index as u32));
            relay.forward(layout, post);
            relay.mailboxes().exempt_disk().map(|()| relay)
        };
        let relays = (0..RELAYS).map(open).collect::<Result<_>>()?;
        let mut service = Self { relays, now, pushes: 0 };
        (0..RELAYS).for_each(|one| (0..one).for_each(|other| service.link(one, other)));
        let token = Some(PushToken::Fcm { token: "token".into() });
        let wanted = Change::Wanted { need: Need::Agreement, is_spare: false, turns: None };
        for event in [Event::registering(Serial(1), token, 1), Event::Change(wanted)] {
            service.pass(0)?;
            service.waking(0).note([Note { phone: PHONE, at_ms: service.now.monotonic_ms, event }]);
        }
        service.pass(0).map(|()| service)
    }

    fn waking(&self, relay: usize) -> Arc<Waking> {
        self.relays[relay].mailboxes().waking.get().expect("each sends pushes").clone()
    }

    /// The first relay's.
    fn copy(&mut self) -> Result<Copy> {
        Ok(super::Shelf::new(&self.relays[0].mailboxes().depot).copy(PHONE)?.clone())
    }

    /// Makes their connections anew.
    fn link(&mut self, one: usize, other: usize) {
        for (near, far) in [(one, other), (other, one)] {
            let (relay, post) = (&mut self.relays[near], &LAYOUT.relays()[far]);
            relay.trunk_up(post.key);
            for lane in TwinLane::ALL.into_iter().filter(|_| near / 3 == far / 3) {
                relay.twin_up(post.site, lane);
            }
        }
    }

    /// Lets that time pass at once, and then a few rounds.
    fn pass(&mut self, seconds: u64) -> Result<()> {
        self.now.wall_s += seconds;
        self.now.monotonic_ms += 1000 * seconds;
        self.now.boot.up_ms += 1000 * seconds;
        for _ in 0..8 {
            self.now.monotonic_ms += 2;
            self.relays.iter_mut().for_each(|relay| relay.set_time(self.now));
            (0..RELAYS).try_for_each(|relay| self.step(relay))?;
        }
        Ok(())
    }

    fn step(&mut self, index: usize) -> Result<()> {
        let (own, waking) = (&LAYOUT.relays()[index], self.waking(index));
        let relay = &mut self.relays[index];
        relay.flush()?;
        for push in relay.forwarder().expect("each forwards").plan_pushes(Turns::ALL, self.now)? {
            waking.report(push, PushFate::Delivered, self.now.monotonic_ms);
            self.pushes += 1;
        }
        let (for_twins, for_trunks) = (relay.take_twin_outputs(), relay.take_trunk_outputs());
        for output in for_twins {
            match output {
                TwinOutput::Send(site, lane, frame) => {
                    self.relays[site.index()].handle_twin_frame(own.site, lane, &frame)?
                }
                TwinOutput::Close(site, _) => self.link(index, site.index()),
            }
        }
        for output in for_trunks {
            match output {
                TrunkOutput::Send(far, frame) => {
                    self.relays[usize::from(far.0[0])].handle_trunk_frame(own.key, &frame)
                }
                TrunkOutput::Close(far) => self.link(index, far.0[0].into()),
            }
        }
        Ok(())
    }
}

#[test]
fn a_letter_from_the_other_cell_withdraws_the_push() {
    let pushes = |letters: &[u8]| play([&[&[2, 200], letters].concat()[..]].into_iter()).unwrap();
    let notes = vec![(Tiding::Unwanted(Need::Agreement), 0)];
    assert_eq!(pushes(&[]), 1);
    assert_eq!(pushes(&encode(&Letter::Notes { phone: PHONE, look: 1, notes })), 0);
}
