//! How often a link is woken.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::task::Wake;

use super::{NOW_S, found, open};
use crate::memory::MemoryDisk;
use crate::relay::{Blocking, Visit};
use crate::{DialRank, PeerKey, Time};

#[derive(Default)]
struct Wakes(AtomicU64);

impl Wake for Wakes {
    fn wake(self: Arc<Self>) {
        self.0.fetch_add(1, SeqCst);
    }
}

#[test]
fn a_commit_wakes_a_link_once_for_all_its_mailboxes() {
    let (mailboxes, now) = (open(&MemoryDisk::default()).0, Time::at(NOW_S));
    let (mut call, wakes) = (found(&mailboxes, 10).save(|_| 1), Arc::<Wakes>::default());
    let peer = (PeerKey(call.phone.public()), DialRank(0));
    let mut visit = Visit::new(&mailboxes, peer, Some(wakes.clone().into()), now);
    call.take_frames(0).iter().for_each(|frame| visit.receive(frame, now));
    visit.work(now, Blocking::Allowed).unwrap();
    assert!(visit.take_frames(now).is_empty());
    mailboxes.sync(now).unwrap();
    assert_eq!(wakes.0.load(SeqCst), 1);
    visit.take_frames(now).iter().for_each(|frame| call.receive(frame, 0).unwrap());
    assert!(call.is_over());
}
