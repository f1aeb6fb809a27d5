//! How messages lie in a frame, so that a peer can step over one that it does not know.
//!
//! Each message follows a varint: its length times two, plus one if it is a hint. The message itself
//! begins with the number of its kind. A kind never changes its fields, so a release that has more
//! to say adds a kind.

use super::{Message, Side, short_name};
use crate::ids::{decode, encode_into};

/// The room that is kept for a length until it is known. A large message then need not move.
const LENGTH_BYTES: usize = 3;

/// The numbers of `For` and `ForKnown`.
const NAMING_KINDS: [u32; 2] = [3, 4];

/// A message that is being appended to a frame.
#[must_use]
pub(crate) struct Unfinished(usize);

impl Unfinished {
    pub fn begin(out: &mut Vec<u8>) -> Self {
        out.extend([0; LENGTH_BYTES]);
        Self(out.len())
    }

    /// Puts the length before all that has been appended since it began.
    pub fn finish(self, out: &mut Vec<u8>, is_hint: bool) {
        let (prefix, buffer) = ((out.len() - self.0) << 1 | usize::from(is_hint), &mut [0; 10]);
        let prefix = postcard::to_slice(&prefix, buffer).expect("a varint takes ten bytes at most");
        out.splice(self.0 - LENGTH_BYTES..self.0, prefix.iter().copied());
    }
}

impl Message {
    pub fn write(&self, out: &mut Vec<u8>) {
        let message = Unfinished::begin(out);
        encode_into(out, self);
        message.finish(out, self.is_hint());
    }

    /// The first message of `bytes` and what follows it, unless it is malformed. An unknown hint
    /// reads as no message, and any other unknown kind as [`Self::NeedsUpgrade`].
    pub fn read(bytes: &[u8]) -> Option<(Option<Self>, &[u8])> {
        let (prefix, rest) = postcard::take_from_bytes::<usize>(bytes).ok()?;
        let (bytes, rest) = rest.split_at_checked(prefix >> 1)?;
        let message = match decode::<Self>(bytes) {
            Some(message) => Some(message),
            None if !is_of_unknown_kind(bytes) => return None,
            None => (prefix & 1 == 0).then_some(Self::NeedsUpgrade(Side::Receiver)),
        };
        Some((message, rest))
    }

    /// How many bytes the first whole messages of `bytes` take, as far as they fit in `bytes_max`. That is at least one.
    pub fn fitting_bytes(bytes: &[u8], bytes_max: usize) -> usize {
        let mut rest = bytes;
        while bytes.len() > bytes_max
            && let Some((_, after)) = Self::skip(rest)
        {
            if bytes.len() - after.len() > bytes_max && rest.len() < bytes.len() {
                return bytes.len() - rest.len();
            }
            rest = after;
        }
        bytes.len()
    }

    /// The short name of the journal that the first message of `bytes` names, if it is a `For` or a `ForKnown`, and
    /// what follows that message. It decodes no other kind.
    pub fn skip(bytes: &[u8]) -> Option<(Option<[u8; 4]>, &[u8])> {
        let (prefix, rest) = postcard::take_from_bytes::<usize>(bytes).ok()?;
        let (message, rest) = rest.split_at_checked(prefix >> 1)?;
        if !NAMING_KINDS.contains(&postcard::take_from_bytes(message).ok()?.0) {
            return Some((None, rest));
        }
        match decode(message)? {
            Self::For(id) => Some((Some(short_name(id)), rest)),
            Self::ForKnown(name) => Some((Some(name), rest)),
            _ => None,
        }
    }
}

/// Given the number of a kind and nothing else, the decoder refuses only an unknown one outright.
fn is_of_unknown_kind(message: &[u8]) -> bool {
    postcard::take_from_bytes::<u32>(message).is_ok_and(|(_, fields)| {
        let kind = &message[..message.len() - fields.len()];
        matches!(postcard::from_bytes::<Message>(kind), Err(postcard::Error::SerdeDeCustom))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What `read` makes of a message of these bytes, which must leave what follows alone.
    fn read(bytes: &[u8], is_hint: bool) -> Option<String> {
        let mut out = Vec::new();
        let message = Unfinished::begin(&mut out);
        out.extend(bytes);
        message.finish(&mut out, is_hint);
        out.push(7);
        let (message, rest) = Message::read(&out)?;
        assert_eq!(rest, [7]);
        Some(format!("{message:?}"))
    }

    #[test]
    fn an_unknown_kind_of_any_length_is_skipped_only_as_a_hint() {
        for length in [2, 63, 64, 8191, 8192, 1 << 20] {
            let later = [&[0x80, 0x01][..], &vec![0xff; length - 2]].concat();
            assert_eq!(read(&later, true).unwrap(), "None");
            assert_eq!(read(&later, false).unwrap(), "Some(NeedsUpgrade(Receiver))");
        }
    }

    #[test]
    fn a_known_kind_with_wrong_fields_is_malformed_even_as_a_hint() {
        let sound = crate::ids::encode(&Message::Full { is_final: true });
        for is_hint in [false, true] {
            assert_eq!(read(&sound, is_hint).unwrap(), "Some(Full { is_final: true })");
            let (kind, side) = (sound[0], crate::ids::encode(&Message::NeedsUpgrade(Side::Sender)));
            for bytes in [&[][..], &[kind], &[kind, 2], &[kind, 1, 0], &[side[0], 9]] {
                assert_eq!(read(bytes, is_hint), None, "{bytes:?}");
            }
        }
    }

    #[test]
    fn a_length_past_the_end_of_the_frame_is_malformed() {
        assert!(Message::read(&[5, 100]).is_none());
    }
}
