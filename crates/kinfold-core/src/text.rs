//! The text form of what people pass by hand: `kinfold-<kind>-<base32>`.
//!
//! The base32 holds a version, the bytes and a checksum. Reading forgives what mail, chat and
//! editors do to text: line wraps, spaces, quoting, letter case and invisible characters.

use data_encoding::Encoding;

use crate::{Error, Hash, Result};

const PREFIX: &str = "kinfold-";
const VERSION: u8 = 1;
const CHECKSUM_BYTES: usize = 5;
const TEXT_BYTES_MAX: usize = 64 << 10;
const KIND_BYTES_MAX: usize = 24;

/// Crockford's alphabet, which reads look-alike letters as digits.
const BASE32: Encoding = data_encoding_macro::new_encoding! {
    symbols: "0123456789abcdefghjkmnpqrstvwxyz",
    translate_from: "oil",
    translate_to: "011",
};

/// Writes `bytes` as a token. `kind` is lowercase words, joined by hyphens.
pub(crate) fn to_text(kind: &str, bytes: &[u8]) -> String {
    with_checksum(kind, [&[VERSION], bytes].concat())
}

/// Reads the bytes of a token of this `kind`.
pub(crate) fn from_text(kind: &str, text: &str) -> Result<Vec<u8>> {
    let invalid =
        |cause: &str| Error::Invalid(format!("this is not a valid {}: {cause}", words(kind)));
    if text.len() > TEXT_BYTES_MAX {
        return Err(invalid(&format!("it is longer than {} KiB", TEXT_BYTES_MAX >> 10)));
    }
    let text = clean(text);
    if text.is_empty() {
        return Err(invalid("it is empty"));
    }
    if text.matches(PREFIX).count() > 1 {
        return Err(invalid("it holds several tokens, so give one at a time"));
    }
    let Some(body) = text.strip_prefix(&format!("{PREFIX}{kind}-")) else {
        return Err(invalid(&match other_kind(&text) {
            Some(other) => format!("it is a Kinfold {}", words(other)),
            None => format!("it should begin with \"{PREFIX}{kind}-\""),
        }));
    };
    let payload = payload(kind, body)
        .ok_or_else(|| invalid("it has a typo or was cut short, so copy it again"))?;
    match payload.split_first() {
        Some((&VERSION, bytes)) => Ok(bytes.to_vec()),
        _ => Err(invalid("it was made by another version of Kinfold, so update the app")),
    }
}

/// Twenty digits to compare by voice. They carry 66 bits, too many to match by trying requests.
pub(crate) fn short_code(hash: &Hash) -> String {
    let number = u128::from_le_bytes(std::array::from_fn(|index| hash.0[index]));
    let group = |place: u32| format!("{:04}", number / 10_000u128.pow(place) % 10_000);
    [0, 1, 2, 3, 4].map(group).join(" ")
}

fn with_checksum(kind: &str, mut payload: Vec<u8>) -> String {
    payload.extend(checksum(kind, &payload));
    format!("{PREFIX}{kind}-{}", BASE32.encode(&payload))
}

/// The version and the bytes, if the checksum is right.
fn payload(kind: &str, body: &str) -> Option<Vec<u8>> {
    let bytes = BASE32.decode(body.replace('-', "").as_bytes()).ok()?;
    let (payload, sum) = bytes.split_last_chunk()?;
    (checksum(kind, payload) == *sum).then(|| payload.to_vec())
}

fn checksum(kind: &str, payload: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let hash = Hash::of("kinfold token", &(kind, payload));
    std::array::from_fn(|index| hash.0[index])
}

/// Keeps letters, digits and hyphens, in lower case. The checksum catches any loss that matters.
fn clean(text: &str) -> String {
    let plain = text.chars().filter_map(|character| match character {
        '-' | '\u{2010}'..='\u{2015}' => Some('-'),
        _ => character.is_alphanumeric().then_some(character.to_ascii_lowercase()),
    });
    plain.collect::<String>().trim_matches('-').to_owned()
}

/// The kind of `text`, if it is an intact token whose kind is fit to show.
fn other_kind(text: &str) -> Option<&str> {
    let (kind, body) = text.strip_prefix(PREFIX)?.rsplit_once('-')?;
    (kind.len() <= KIND_BYTES_MAX && payload(kind, body).is_some()).then_some(kind)
}

fn words(kind: &str) -> String {
    kind.replace('-', " ")
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn error(text: &str) -> String {
        from_text("card", text).unwrap_err().to_string()
    }

    #[test]
    fn a_token_survives_mail_and_editors() {
        let bytes: Vec<u8> = (0..100).collect();
        let token = to_text("recovery-link", &bytes);
        let wrapped = |width: usize, gap: &str| {
            let lines = token.as_bytes().chunks(width).map(|line| str::from_utf8(line).unwrap());
            lines.collect::<Vec<_>>().join(gap)
        };
        for text in [
            token.to_uppercase(),
            format!("\u{feff}  {token}\r\n"),
            format!("\"{token}\"."),
            format!("\u{201c}`<{token}>`\u{201d}"),
            format!("> > {}", wrapped(5, "\r\n> > ")),
            wrapped(40, "-\n"),
            wrapped(7, "\u{200b}\u{ad}\u{a0}"),
            token.replace('-', "\u{2011}").replace('0', "O").replace('1', "l"),
        ] {
            assert_eq!(from_text("recovery-link", &text), Ok(bytes.clone()), "{text}");
        }
    }

    #[test]
    fn every_typo_and_cut_is_named() {
        let token = to_text("card", b"some bytes to pass on");
        for index in "kinfold-card-".len() + 1..token.len() {
            assert!(error(&token[..index]).contains("typo or was cut short"));
            for typo in ["2", "x", "u", "é"].into_iter().filter(|t| **t != token[index..=index]) {
                let text = [&token[..index], typo, &token[index + 1..]].concat();
                assert!(error(&text).contains("typo"), "{text}");
            }
        }
    }

    #[test]
    fn errors_name_the_cause() {
        let other = to_text("recovery-link", b"bytes");
        assert_eq!(error(&other), "this is not a valid card: it is a Kinfold recovery link");
        assert!(error(&other.replace("recovery-link", "card")).contains("typo"));
        assert!(error(" \r\n").contains("empty"));
        assert!(error("hello").contains("should begin with \"kinfold-card-\""));
        assert!(error(&to_text("card", b"").repeat(2)).contains("several"));
        assert!(error(&with_checksum("card", vec![VERSION + 1])).contains("another version"));
        assert!(error(&"a".repeat(TEXT_BYTES_MAX + 1)).contains("longer than 64 KiB"));
    }

    #[test]
    fn a_short_code_is_twenty_digits_that_depend_on_64_bits() {
        assert_eq!(short_code(&Hash::default()), "0000 0000 0000 0000 0000");
        for bit in 0..64 {
            let mut hash = Hash::default();
            hash.0[bit / 8] = 1 << (bit % 8);
            assert_ne!(short_code(&hash), short_code(&Hash::default()));
        }
    }

    proptest! {
        #[test]
        fn any_bytes_come_back(bytes: Vec<u8>) {
            prop_assert_eq!(from_text("card", &to_text("card", &bytes)), Ok(bytes));
        }

        #[test]
        fn other_text_is_refused(text in "(kinfold-(card-)?)?.*") {
            prop_assert!(from_text("card", &text).is_err());
        }
    }
}
