//! What messages take of memory once they are decoded, which can be many times their bytes.

use super::{Ask, Message, Registration};
use crate::fact::{FactBody, Run};
use crate::journal::Bypass;
use crate::limits::{FRAME_MESSAGES_MAX, FRAME_WEIGHT_BYTES_MAX};

/// No item of a list takes more than this many times its bytes, but for a fact. A question's take half of that.
const GROWTH_MAX: usize = 8;
/// What an allocator adds to a fact's body.
const BODY_BYTES: usize = 32;

/// Counts the messages of one frame as they are decoded.
#[derive(Default)]
pub(crate) struct Scales {
    messages: usize,
    pub weight_bytes: usize,
}

impl Scales {
    /// As [`Message::read`], and also `None` if the message or its frame is past a bound.
    pub fn read<'a>(&mut self, bytes: &'a [u8]) -> Option<(Option<Message>, &'a [u8])> {
        let (message, rest) = Message::read(bytes)?;
        let length = bytes.len() - rest.len();
        if let Some(message) = &message {
            message.is_well_formed(length).then_some(())?;
            self.weight_bytes += message.weight_bytes(length);
        }
        self.messages += 1;
        (self.messages <= FRAME_MESSAGES_MAX && self.weight_bytes <= FRAME_WEIGHT_BYTES_MAX)
            .then_some((message, rest))
    }
}

impl Message {
    /// The most that it takes, if it had `length` bytes in its frame.
    fn weight_bytes(&self, length: usize) -> usize {
        size_of::<Self>()
            + match self {
                Self::Run(run) => run_weight_bytes(run, length),
                Self::Bypass(it) => size_of::<Bypass>() + run_weight_bytes(&it.run, length),
                Self::Ask(_) => size_of::<Ask>() + length * GROWTH_MAX / 2,
                // It stands for what its journal's batch takes besides the messages.
                Self::For(_) | Self::ForKnown(_) => 0,
                Self::Filler(_) => length,
                Self::Register(_) => size_of::<Registration>() + length,
                _ => length * GROWTH_MAX,
            }
    }
}

fn run_weight_bytes(run: &Run, length: usize) -> usize {
    let held = run.bodies.iter().map(|body| body.bytes().len()).sum::<usize>();
    let facts = run.bodies.len() * (size_of::<FactBody>() + BODY_BYTES);
    held + facts + length.saturating_sub(held) * GROWTH_MAX / 2
}
