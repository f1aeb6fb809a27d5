//! A peer of another release, with which one journal can no longer be compared.

use super::Net;
use super::channel::State;
use crate::node::Env;
use crate::wire::Side;
use crate::{Cause, JournalId, LinkId};

impl Net {
    /// One side has not understood the other, so the link carries nothing more of this journal. The
    /// phone turns to its other peers, as it does when a mailbox is full.
    pub(in crate::node) fn on_needs_upgrade(
        &mut self,
        env: &mut Env,
        id: JournalId,
        link: LinkId,
        older: Side,
    ) {
        let cause = match older {
            Side::Sender => Cause::AnotherVersion,
            Side::Receiver => Cause::NeedsUpgrade,
        };
        self.end_question(env, id, link);
        self.blame_lacking(id, link, |_| cause);
        if let Some(channel) = self.channel(id, link) {
            (channel.state, channel.due, channel.theirs) = (State::Idle, None, None);
            channel.trouble = Some(cause);
            channel.mark_unfit();
        }
    }
}
