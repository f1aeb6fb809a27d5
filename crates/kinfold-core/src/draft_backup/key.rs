//! The printed key: 128 random bits and a checksum, in eight groups of four symbols.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, Zeroizing};

use crate::crypto::{DataKey, Rng, SigningSecret};
use crate::limits::BACKUP_KEY_TEXT_BYTES_MAX;
use crate::sign_in::token::Claims;
use crate::text::{self, BASE32};
use crate::{Error, Hash, Result};

/// The `typ` in the header of a token that a [`BackupKey`] has signed.
pub const BACKUP_TOKEN_TYPE: &str = "kinfold-backup+jwt";

const SECRET_BYTES: usize = 16;
const SYMBOLS: usize = 32;
const GROUP_SYMBOLS: usize = 4;

/// What opens a backup, and signs its owner in until the identity is founded.
#[derive(Clone, Serialize, Deserialize)]
pub struct BackupKey([u8; SECRET_BYTES]);

impl BackupKey {
    /// A new key.
    pub fn generate(rng: &mut Rng) -> Self {
        Self(rng.bytes())
    }

    /// A JWT with the `typ` [`BACKUP_TOKEN_TYPE`], whose `iss` is the hex of the Ed25519 key that checks
    /// it. `claims` is a JSON object with the strings `aud` and `nonce`.
    pub fn sign(&self, claims: &str) -> Result<String> {
        let secret = SigningSecret::from_bytes(Hash::of("kinfold 1 backup sign-in", &self.0).0);
        Ok(Claims::parse(claims)?.sign_as(BACKUP_TOKEN_TYPE, hex::encode(secret.public()), &secret))
    }

    pub(crate) fn cipher(&self) -> DataKey {
        DataKey::derive("kinfold 1 backup key", &self.0)
    }

    /// Tells this key's backups from those of another.
    pub(super) fn tag(&self) -> [u8; 8] {
        Hash::of("kinfold 1 backup tag", &self.0).short().to_le_bytes()
    }

    fn checksum(&self) -> [u8; 4] {
        (Hash::of("kinfold 1 backup checksum", &self.0).short() as u32).to_le_bytes()
    }

    fn read(symbols: &[u8]) -> Option<Self> {
        let bytes = Zeroizing::new(BASE32.decode(symbols).ok()?);
        let (secret, checksum) = bytes.split_first_chunk()?;
        Some(Self(*secret)).filter(|key| key.checksum() == checksum)
    }
}

/// The group, counted from 1, in which one wrong symbol or two swapped ones spoil a key.
fn group_with_typo(symbols: &[u8]) -> Option<usize> {
    let mends = |change: &dyn Fn(&mut [u8])| {
        let mut changed = Zeroizing::new(symbols.to_vec());
        change(&mut changed);
        BackupKey::read(&changed).is_some()
    };
    let at = (0..SYMBOLS).find(|&at| {
        (b'0'..=b'9').chain(b'a'..=b'z').any(|symbol| mends(&|it| it[at] = symbol))
            || mends(&|it| it.swap(at, (at + 1) % SYMBOLS))
    });
    at.map(|at| at / GROUP_SYMBOLS + 1)
}

impl FromStr for BackupKey {
    type Err = Error;

    /// Forgives what [`text`] does, and a U for a V.
    fn from_str(pasted: &str) -> Result<Self> {
        let invalid = |why: &str| Error::Invalid(format!("this is not a valid backup key: {why}"));
        if pasted.len() > BACKUP_KEY_TEXT_BYTES_MAX {
            return Err(invalid(&format!(
                "it is longer than {} KiB",
                BACKUP_KEY_TEXT_BYTES_MAX >> 10
            )));
        }
        let plain = Zeroizing::new(text::clean(pasted));
        let symbols = plain.chars().filter(|it| *it != '-').map(|it| match it {
            'u' => b'v',
            _ => u8::try_from(it).unwrap_or(b'?'),
        });
        let symbols = Zeroizing::new(Vec::from_iter(symbols));
        let mut keys = Vec::from_iter(symbols.windows(SYMBOLS).filter_map(Self::read));
        if BTreeSet::from_iter(keys.iter().map(Self::tag)).len() > 1 {
            return Err(invalid("it holds several keys, so give one at a time"));
        }
        keys.pop().ok_or_else(|| {
            invalid(&match symbols.len() {
                0 => "it is empty".into(),
                SYMBOLS => match group_with_typo(&symbols) {
                    Some(group) => format!("it has a typo in group {group}"),
                    None => "it has a typo".into(),
                },
                count => format!(
                    "it has a typo or is no key, since a key has {SYMBOLS} letters and digits, and this has {count}"
                ),
            })
        })
    }
}

impl fmt::Display for BackupKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bytes = Zeroizing::new([&self.0[..], &self.checksum()].concat());
        let symbols = Zeroizing::new(BASE32.encode(&bytes));
        symbols.char_indices().try_for_each(|(at, symbol)| {
            let gap = if at > 0 && at % GROUP_SYMBOLS == 0 { "-" } else { "" };
            write!(f, "{gap}{}", symbol.to_ascii_uppercase())
        })
    }
}

impl fmt::Debug for BackupKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("BackupKey").finish_non_exhaustive()
    }
}

impl Drop for BackupKey {
    fn drop(&mut self) {
        self.0.zeroize();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn printed(seed: u8) -> String {
        BackupKey::generate(&mut Rng::new([seed; 32])).to_string()
    }

    fn error(text: &str) -> String {
        text.parse::<BackupKey>().unwrap_err().to_string()
    }

    #[test]
    fn a_key_is_read_as_people_type_and_paste_it() {
        for key in (0..20).map(printed) {
            for text in [
                key.to_lowercase(),
                key.replace('-', ""),
                key.replace('-', " "),
                key.replace('-', " \u{2013}\r\n"),
                key.replace('0', "O").replace('1', "l").replace('V', "U"),
                key.replace('1', "I").replace('A', "\u{ff21}"),
                format!("\u{feff}\u{201c}{key}\u{201d}\u{200b}\r\n"),
                format!("Zoë's backup key (2027): {key}. Keep it safe!\n> {key}"),
            ] {
                assert_eq!(text.parse::<BackupKey>().unwrap().to_string(), key, "{text}");
            }
        }
    }

    #[test]
    fn each_typo_is_called_one_and_its_group_is_named() {
        let key = printed(1).replace('-', "");
        for at in 0..SYMBOLS {
            let (before, after) = (&key[..at], &key[at + 1..]);
            for typo in ["2", "X", "é", "Ж"].into_iter().filter(|it| **it != key[at..=at]) {
                let group = format!("a typo in group {}", at / GROUP_SYMBOLS + 1);
                assert!(error(&[before, typo, after].concat()).ends_with(&group));
            }
            assert!(error(&[before, after].concat()).contains("this has 31"));
        }
        let swapped = [&key[..8], &key[9..10], &key[8..9], &key[10..]].concat();
        assert!(error(&swapped).ends_with("a typo in group 3"));
    }

    #[test]
    fn other_text_is_refused_with_its_cause() {
        assert!(error(" \r\n").contains("empty"));
        assert!(error(&format!("{}\n{}", printed(1), printed(2))).contains("several"));
        assert!(error(&"a".repeat(BACKUP_KEY_TEXT_BYTES_MAX + 1)).contains("longer than 4 KiB"));
    }
}
