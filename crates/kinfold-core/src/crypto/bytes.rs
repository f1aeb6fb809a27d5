//! Byte strings that serialize raw in binary formats, and as hex in readable ones.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use zeroize::{Zeroize, ZeroizeOnDrop};

/// `N` bytes that anyone may see.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Public<const N: usize>(pub [u8; N]);

/// 32 bytes that are hidden from `Debug` and erased when dropped.
#[derive(Clone, Zeroize, ZeroizeOnDrop, Serialize, Deserialize)]
pub(super) struct Secret(#[serde(with = "array")] pub [u8; 32]);

/// Many bytes that are erased when dropped. `Zeroizing` writes each byte on its own and twice,
/// which for a vault takes longer than to encode it.
pub struct Erased(pub Vec<u8>);

impl Drop for Erased {
    fn drop(&mut self) {
        self.0.clear();
        self.0.resize(self.0.capacity(), 0);
        zeroize::optimization_barrier(&self.0[..]);
    }
}

impl<const N: usize> fmt::Debug for Public<N> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.8}", hex::encode(self.0))
    }
}

impl<const N: usize> Serialize for Public<N> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        array::serialize(&self.0, serializer)
    }
}

impl<'de, const N: usize> Deserialize<'de> for Public<N> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        array::deserialize(deserializer).map(Self)
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("<secret>")
    }
}

mod array {
    use serde::de::{Deserializer, Error};
    pub use serdect::array::serialize_hex_lower_or_bin as serialize;

    pub fn deserialize<'de, D: Deserializer<'de>, const N: usize>(
        deserializer: D,
    ) -> Result<[u8; N], D::Error> {
        let mut bytes = [0; N];
        match serdect::array::deserialize_hex_or_bin(&mut bytes, deserializer)?.len() {
            length if length == N => Ok(bytes),
            length => Err(Error::invalid_length(length, &format!("{N} bytes").as_str())),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::{decode, encode};

    #[test]
    fn bytes_are_hex_in_json_and_raw_in_postcard() {
        let value = Public([0xab, 1]);
        assert_eq!(serde_json::to_string(&value).unwrap(), r#""ab01""#);
        assert_eq!(serde_json::from_str::<Public<2>>(r#""AB01""#).unwrap(), value);
        assert_eq!(encode(&value), [2, 0xab, 1]);
        assert_eq!(decode(&[2, 0xab, 1]), Some(value));
    }

    #[test]
    fn a_wrong_length_is_refused() {
        for json in [r#""ab""#, r#""ab0""#, r#""ab0102""#] {
            assert!(serde_json::from_str::<Public<2>>(json).is_err(), "{json}");
        }
        assert_eq!(decode::<Public<2>>(&[1, 0xab]), None);
        assert_eq!(decode::<Public<2>>(&[3, 0xab, 1, 2]), None);
    }
}
