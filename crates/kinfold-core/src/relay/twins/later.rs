//! What a twin that runs a later release might send.

use super::wire::{Goods, Offer, TwinMessage};
use crate::JournalId;
use crate::ids::encode_into;
use crate::wire::Message;

/// A message of two bytes that no release knows, and that is no hint.
const UNKNOWN_GOODS: [u8; 3] = [4, 0x80, 0x01];

/// A frame between twins, in which the runs of journal `id` are a new kind of goods. `None` if it is malformed.
pub fn with_new_goods(mut frame: &[u8], id: JournalId) -> Option<Vec<u8>> {
    let mut changed = Vec::new();
    while !frame.is_empty() {
        let (mut messages, mut message) = (Vec::new(), TwinMessage::take(&mut frame)?);
        if message.mailbox() == Some(id)
            && let TwinMessage::Offer(Offer { goods, .. })
            | TwinMessage::Lends(Offer { goods, .. }, _)
            | TwinMessage::Page { goods, .. } = &mut message
        {
            let mut left = goods.messages;
            while let Some((first, rest)) = Message::read(left) {
                let is_run = first.is_some_and(|it| it.run().is_some());
                messages.extend(if is_run {
                    &UNKNOWN_GOODS
                } else {
                    &left[..left.len() - rest.len()]
                });
                left = rest;
            }
            *goods = Goods { messages: &messages, ..*goods };
        }
        encode_into(&mut changed, &message);
    }
    Some(changed)
}
