//! The text form of what people pass by hand: `kinfold-<kind>-<base32>`.
//!
//! The base32 holds a version, the bytes and a checksum. Reading forgives what mail, chat and
//! editors do to text: line wraps, spaces, quoting, letter case and invisible characters. It
//! finds a token inside a message, because the checksum shows where the token ends.

use data_encoding::Encoding;
use unicode_normalization::UnicodeNormalization;

use crate::limits::{TOKEN_PAYLOAD_BYTES_MAX, TOKEN_TEXT_BYTES_MAX};
use crate::{Error, Hash, Result};

const PREFIX: &str = "kinfold-";
/// The earlier versions are still read.
pub(crate) const VERSION: u8 = 3;
const CHECKSUM_BYTES: usize = 5;
const KIND_BYTES_MAX: usize = 24;
/// What follows a token's kind is taken for its body if it is this long, and starts as a version does.
const BODY_BYTES_MIN: usize = 16;

/// Crockford's alphabet, which reads look-alike letters as digits.
pub(crate) const BASE32: Encoding = data_encoding_macro::new_encoding! {
    symbols: "0123456789abcdefghjkmnpqrstvwxyz",
    translate_from: "oil",
    translate_to: "011",
};

/// Writes `bytes` as a token. `kind` is lowercase words, joined by hyphens.
pub(crate) fn to_text(kind: &str, bytes: &[u8]) -> String {
    with_checksum(kind, [&[VERSION], bytes].concat())
}

/// Reads the version and the bytes of the one token of this `kind` in `text`.
pub(crate) fn from_text(kind: &str, text: &str) -> Result<(u8, Vec<u8>)> {
    let invalid =
        |cause: &str| Error::Invalid(format!("this is not a valid {}: {cause}", words(kind)));
    if text.len() > TOKEN_TEXT_BYTES_MAX {
        return Err(invalid(&format!("it is longer than {} KiB", TOKEN_TEXT_BYTES_MAX >> 10)));
    }
    let text = clean(text);
    // Each of these starts with the kind of a token, if any does.
    let starts = || text.split(PREFIX).skip(1);
    let bodies = || starts().filter_map(|start| start.strip_prefix(kind)?.strip_prefix('-'));
    let mut payloads = bodies().filter_map(|body| payload(kind, body));
    let Some(first) = payloads.next() else {
        return Err(invalid(&if bodies().next().is_some() {
            "it has a typo or was cut short, so copy it again".into()
        } else if let Some(other) = starts().find_map(intact_kind) {
            format!("it is a Kinfold {}", words(other))
        } else if text.is_empty() {
            "it is empty".into()
        } else {
            format!("it should begin with \"{PREFIX}{kind}-\"")
        }));
    };
    // A reply may quote the same token again.
    if payloads.any(|other| other != first) {
        return Err(invalid("it holds several tokens, so give one at a time"));
    }
    // Or a token that was damaged would be passed over for an older one that its message quotes.
    let whole = with_checksum(kind, first.clone()).replace('-', "");
    let is_damaged = |body: &str| {
        let seems_token = body.starts_with('0') && body.len() >= BODY_BYTES_MIN;
        let is_quote = whole.contains(&body.replace('-', ""));
        seems_token && !is_quote && payload(kind, body).is_none()
    };
    if bodies().any(is_damaged) {
        return Err(invalid("it also holds one with a typo or cut short, so give one at a time"));
    }
    match first.split_first() {
        Some((&version @ 1..=VERSION, bytes)) => Ok((version, bytes.to_vec())),
        _ => Err(invalid("it was made by another version of Kinfold, so update the app")),
    }
}

/// Twenty digits to compare by voice. They carry 66 bits, too many to match by trying requests.
pub(crate) fn short_code(hash: &Hash) -> String {
    let number = u128::from_le_bytes(std::array::from_fn(|index| hash.0[index]));
    let group = |place: u32| format!("{:04}", number / 10_000u128.pow(place) % 10_000);
    [0, 1, 2, 3, 4].map(group).join(" ")
}

pub(crate) fn with_checksum(kind: &str, mut payload: Vec<u8>) -> String {
    payload.extend(checksum(kind, &payload));
    format!("{PREFIX}{kind}-{}", BASE32.encode(&payload))
}

/// The version and the bytes that `body` starts with, if a right checksum follows them.
fn payload(kind: &str, body: &str) -> Option<Vec<u8>> {
    let symbols = body.bytes().filter(|symbol| *symbol != b'-');
    let symbols = symbols.take_while(|symbol| BASE32.interpret_byte(*symbol).is_symbol().is_some());
    let mut symbols: Vec<u8> = symbols.take(BASE32.encode_len(TOKEN_PAYLOAD_BYTES_MAX)).collect();
    let count = symbols.len();
    symbols.resize(count.next_multiple_of(8), b'0');
    let bytes = BASE32.decode(&symbols).ok()?;
    (CHECKSUM_BYTES..=count * 5 / 8).find_map(|end| {
        let (payload, sum) = bytes[..end].split_last_chunk()?;
        let is_whole = || BASE32.decode(&symbols[..BASE32.encode_len(end)]).is_ok();
        (checksum(kind, payload) == *sum && is_whole()).then(|| payload.to_vec())
    })
}

fn checksum(kind: &str, payload: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let hash = Hash::of("kinfold token", &(kind, serde_bytes::Bytes::new(payload)));
    std::array::from_fn(|index| hash.0[index])
}

/// Keeps letters, digits and hyphens, in lower case. The checksum catches any loss that matters.
pub(crate) fn clean(text: &str) -> String {
    let plain = text.nfkc().filter_map(|character| match character {
        '-' | '\u{2010}'..='\u{2015}' | '\u{2212}' => Some('-'),
        _ => character.is_alphanumeric().then_some(character.to_ascii_lowercase()),
    });
    plain.collect::<String>().trim_matches('-').to_owned()
}

/// The kind of the intact token that goes on with `start` after its prefix, if it is fit to show.
fn intact_kind(start: &str) -> Option<&str> {
    let hyphens = start.match_indices('-').take_while(|(index, _)| *index <= KIND_BYTES_MAX);
    let mut cuts = hyphens.take(2).map(|(index, _)| start.split_at(index));
    cuts.find(|(kind, body)| payload(kind, body).is_some()).map(|(kind, _)| kind)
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
            format!("Hi Ann, here is the Kinfold-link: {token}. See https://example.org/a.b"),
            format!("{token}\n\n-- \nBest wishes, Zoë 0123"),
            format!("{token}thanks"),
            format!("Again: {token}\n> {}\n> {}", wrapped(60, "\n> "), to_text("card", b"Bo")),
            token.replace('k', "\u{ff4b}"),
            wrapped(7, "\u{200b}\u{ad}\u{a0}"),
            token.replace('-', "\u{2011}").replace('0', "O").replace('1', "l"),
        ] {
            assert_eq!(from_text("recovery-link", &text), Ok((VERSION, bytes.clone())), "{text}");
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
        assert!(error(&format!("Try {other} - bye")).contains("it is a Kinfold recovery link"));
        assert!(error(" \r\n").contains("empty"));
        assert!(error("hello").contains("should begin with \"kinfold-card-\""));
        assert!(error(&(to_text("card", b"a") + &to_text("card", b"b"))).contains("several"));
        let (new, quoted) = (to_text("card", b"the right one"), to_text("card", b"a wrong one"));
        assert!(error(&format!("{}\n> {quoted}", &new[..new.len() - 1])).contains("typo"));
        assert!(from_text("card", &format!("{new}\n> {}", &new[..new.len() - 1])).is_ok());
        assert!(error(&with_checksum("card", vec![VERSION + 1])).contains("another version"));
        assert!(error(&"a".repeat(TOKEN_TEXT_BYTES_MAX + 1)).contains("longer than 64 KiB"));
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
            prop_assert_eq!(from_text("card", &to_text("card", &bytes)), Ok((VERSION, bytes)));
        }

        #[test]
        fn other_text_is_refused(text in "(kinfold-(card-)?)?.*") {
            prop_assert!(from_text("card", &text).is_err());
        }
    }
}
