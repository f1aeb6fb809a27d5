//! What the user of a cluster adds to it: the network's moods, and the phones' apps.

use super::{Host, HostId, MILLISECOND_US};
use crate::crypto::Rng;
use crate::memory::MemoryDisk;
use crate::{Error, Event, Node, Output, Result};

/// What the network and the disks do beyond their stated speeds. The defaults do nothing.
pub trait Weather {
    /// Whether one host can connect to another now.
    fn connects(&mut self, _from: HostId, _to: HostId) -> bool {
        true
    }

    /// What arrives when `frame` is sent.
    fn carry(&mut self, _from: HostId, _to: HostId, frame: Vec<u8>) -> Vec<Vec<u8>> {
        vec![frame]
    }

    /// Sees a host's disk whenever its node may have synced, before the frames that follow leave.
    fn watch(&mut self, _host: HostId, _disk: &MemoryDisk) {}

    /// Sees a frame as its receiver's node takes it.
    fn deliver(&mut self, _from: HostId, _to: HostId, _frame: &[u8]) {}

    /// Sees a phone's node after each flush.
    fn flushed(&mut self, _host: HostId, _node: &Node) {}

    /// How long a stream stalls before its next frame.
    fn stall_us(&mut self) -> u64 {
        0
    }

    /// How much longer these many bytes, or with none the end of a stream, take to reach a host.
    fn delay_us(&mut self, _to: HostId, _bytes: usize, _now_us: u64) -> u64 {
        0
    }

    /// How long a lifelike host gathers frames before it flushes.
    fn batch_us(&mut self) -> u64 {
        MILLISECOND_US
    }
}

/// The apps on all phones. By default they do nothing by themselves.
pub trait Apps {
    /// The randomness with which a phone's node is opened.
    fn seed(&mut self, host: HostId) -> [u8; 32];

    /// Whether an app wants to make calls.
    fn has_work(&self, _host: HostId) -> bool {
        false
    }

    /// Makes those calls, and flushes.
    fn act_and_flush(&mut self, _host: HostId, node: &mut Node) -> Result<Vec<Output>> {
        node.flush()
    }

    /// Takes those of a phone's events that its host need not keep.
    fn hear(&mut self, _host: HostId, _events: &mut Vec<Event>) {}

    /// The next phone whose app has been handed something by another's.
    fn next_stirred(&mut self, _hosts: &[Host]) -> Option<HostId> {
        None
    }

    /// A relay has asked for a push to this phone.
    fn pushed(&mut self, _host: HostId, _phone: &Host) {}

    /// A host's node has been dropped, with what it had not flushed.
    fn killed(&mut self, _host: HostId) {}

    /// A node has failed for a reason other than its disk, which none may.
    fn broke(&mut self, host: HostId, error: &Error) {
        panic!("host {host} failed: {error}");
    }
}

/// A network that loses nothing.
pub struct Calm;

impl Weather for Calm {}

/// No apps, but only the source of the phones' keys.
impl Apps for Rng {
    fn seed(&mut self, _: HostId) -> [u8; 32] {
        self.bytes()
    }
}
