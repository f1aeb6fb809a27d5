//! Names cross as strings and numbers, which an app can compare, log and store as they are.

use std::fmt::Display;
use std::str::FromStr;

use kinfold::{Contact, Hash, Head, IdentityId, JournalId, OperationId, PeerKey, SeatKey};

use crate::error::{KinfoldError, Result};

/// Names a save. It is the library's `Head`, which is of no use to an app in parts.
pub type SaveId = Head;
/// Names a question, or a recovery request.
pub type QuestionId = Hash;
/// A count, which is 64 bits wide on every platform.
pub type Count = usize;

/// Parses text that a person may have pasted.
pub fn parse<T: FromStr<Err: Display>>(text: &str) -> Result<T> {
    text.parse().map_err(KinfoldError::invalid)
}

macro_rules! as_hex {
    ($($name:ident),*) => {$(
        uniffi::custom_type!($name, String, {
            remote,
            lower: |name| name.to_string(),
            try_lift: |text| Ok(text.parse().map_err(|_| malformed(stringify!($name)))?),
        });
    )*};
}

as_hex!(IdentityId, JournalId, PeerKey, QuestionId, SeatKey);

uniffi::custom_type!(Contact, String, {
    remote,
    lower: |contact| contact.to_string(),
    try_lift: |text| Ok(parse(&text)?),
});

uniffi::custom_type!(SaveId, String, {
    remote,
    lower: |save| hex::encode(postcard::to_stdvec(&save).expect("a vector takes any length")),
    try_lift: |text| Ok(parse_save(&text).ok_or_else(|| malformed("SaveId"))?),
});

uniffi::custom_type!(OperationId, u64, {
    remote,
    lower: |id| id.0,
    try_lift: |number| Ok(OperationId(number)),
});

uniffi::custom_type!(Count, u64, {
    remote,
    lower: |count| count as u64,
    try_lift: |number| Ok(usize::try_from(number).unwrap_or(usize::MAX)),
});

fn parse_save(text: &str) -> Option<SaveId> {
    match postcard::take_from_bytes(&hex::decode(text.trim()).ok()?) {
        Ok((save, [])) => Some(save),
        _ => None,
    }
}

/// UniFFI throws this as the call's own error, since it has the call's error type.
fn malformed(name: &str) -> KinfoldError {
    KinfoldError::invalid(format!("the text given for a {name} is not one"))
}
