//! What users type, paste and point at: tokens, codes, names and lengths of time.

use std::ffi::OsStr;
use std::fmt::Display;
use std::fs::File;
use std::io::{self, Read};
use std::path::Path;
use std::str::FromStr;
use std::time::Duration;

use clap::builder::TypedValueParser;
use clap::error::ErrorKind;
use jiff::fmt::friendly::SpanParser;
use kinfold::Proxy;
pub use kinfold::same_code;

use crate::failure::{About, Kind, Result};

/// The largest token or commit chain that is read.
const TEXT_BYTES_MAX: u64 = 64 << 20;
/// The shortest start of a key or id that picks it out.
const PREFIX_CHARS_MIN: usize = 6;
/// Every token has more letters and digits than this after its `kinfold`, and hardly any path.
const TOKEN_CHARS_MIN: usize = 48;

/// Opens `path`, or standard input for `-`.
pub fn open(path: &Path) -> Result<Box<dyn Read>> {
    Ok(if path == Path::new("-") {
        Box::new(io::stdin().lock())
    } else {
        Box::new(File::open(path).at(path)?)
    })
}

/// Reads a text file: UTF-8, or what its byte order mark says.
pub fn text(path: &Path) -> Result<String> {
    let mut bytes = Vec::new();
    open(path)?.take(TEXT_BYTES_MAX + 1).read_to_end(&mut bytes).at(path)?;
    if bytes.len() as u64 > TEXT_BYTES_MAX {
        return Err(Kind::Invalid.because(format!("over {TEXT_BYTES_MAX} bytes"))).at(path);
    }
    match encoding_rs::UTF_8.decode(&bytes) {
        (text, _, false) => Ok(text.into_owned()),
        (_, _, true) => Err(Kind::Invalid.because("not text; save it as UTF-8")).at(path),
    }
}

/// Parses a token that was pasted, perhaps unquoted and so in several `words`, or that is in the
/// file that the one word names.
pub fn token<T: FromStr<Err: Display>>(words: &[String]) -> Result<T> {
    token_within(words, |text| text)
}

/// The same for a token that is in the `part` of that text.
pub fn token_within<T: FromStr<Err: Display>>(
    words: &[String],
    part: fn(&str) -> &str,
) -> Result<T> {
    let parse = |text: &str| part(text).parse().map_err(|error| Kind::Invalid.because(error));
    match words {
        // A backup key does not begin as other tokens do, so only parsing tells it from a missing file.
        [word] if !Path::new(word).exists() && parse(word).is_ok() => parse(word),
        [word] if names_file(word) => parse(&text(Path::new(word))?).about(word),
        _ => parse(&words.join(" ")),
    }
}

/// The same for a token that may be left out. Read it before the phone is opened, since the command
/// that feeds it may need the phone first.
pub fn token_if_given<T: FromStr<Err: Display>>(words: &[String]) -> Result<Option<T>> {
    (!words.is_empty()).then(|| token(words)).transpose()
}

/// Whether `word` names a file, even one that is missing, and is not a pasted message.
fn names_file(word: &str) -> bool {
    word == "-" || Path::new(word).exists() || (word.contains(['/', '.']) && !holds_token(word))
}

/// Whether `message` seems to have a token in it, however that is wrapped or grouped.
pub fn holds_token(message: &str) -> bool {
    let letters = message.to_lowercase().replace(|it: char| !it.is_alphanumeric() && it != '/', "");
    let mut runs = letters.split('/').filter_map(|run| run.split_once("kinfold"));
    runs.any(|(_, rest)| rest.len() >= TOKEN_CHARS_MIN)
}

/// Picks the one of `candidates` that `wanted` means, by its name or the start of its id.
/// `describe` gives each one's name and id. People choose their own names, so a whole id wins.
pub fn choose<T>(
    noun: &str,
    wanted: &str,
    candidates: impl IntoIterator<Item = T>,
    describe: impl Fn(&T) -> (String, String),
) -> Result<T> {
    let plain = wanted.trim().to_lowercase();
    let mut all: Vec<_> = candidates.into_iter().map(|one| (describe(&one), one)).collect();
    if let Some(index) = all.iter().position(|((_, id), _)| *id == plain) {
        return Ok(all.swap_remove(index).1);
    }
    let names = |list: &[((String, String), T)]| {
        let names = list.iter().map(|((name, id), _)| format!("{name} ({id:.12})"));
        names.collect::<Vec<_>>().join(", ")
    };
    let (mut found, others): (Vec<_>, Vec<_>) = all.into_iter().partition(|((name, id), _)| {
        kinfold::same_name(name, wanted)
            || (plain.len() >= PREFIX_CHARS_MIN && id.starts_with(&plain))
    });
    match (found.len(), others.len()) {
        (1, _) => Ok(found.remove(0).1),
        (0, 0) => Err(Kind::NotFound.because(format!("no {noun} is \"{wanted}\": there are none"))),
        (0, _) => Err(Kind::NotFound
            .because(format!("no {noun} is \"{wanted}\"; there are: {}", names(&others)))),
        _ => Err(Kind::Invalid
            .because(format!("\"{wanted}\" could be {}; give the id instead", names(&found)))),
    }
}

/// Parses `90s`, `2h 30m` or `3days`. A bare number is seconds.
pub fn duration(text: &str) -> Result<Duration, jiff::Error> {
    let in_words = |_| {
        // Months and years need a date to count from, and any fixed one will do.
        let span = SpanParser::new().parse_span(text.trim())?;
        span.to_duration(jiff::civil::date(2001, 1, 1))?.try_into()
    };
    text.trim().parse().map(Duration::from_secs).or_else(in_words)
}

/// Parses a proxy's address. Clap's own parsers quote a wrong value, and this one may hold a password.
#[derive(Clone)]
pub struct UnquotedProxy;

impl TypedValueParser for UnquotedProxy {
    type Value = Proxy;

    fn parse_ref(
        &self,
        _: &clap::Command,
        _: Option<&clap::Arg>,
        text: &OsStr,
    ) -> Result<Proxy, clap::Error> {
        let refusal =
            |why| clap::Error::raw(ErrorKind::ValueValidation, format!("--proxy: {why}\n"));
        text.to_string_lossy().parse().map_err(refusal)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pick(wanted: &str) -> Result<usize, Kind> {
        let people = [("Bob", "aaaaaa11"), ("bob", "bbbbbb22"), ("aaaaaa11", "cccccc33")];
        let describe = |&index: &usize| (people[index].0.into(), people[index].1.into());
        choose("guardian", wanted, 0..3, describe).map_err(|failure| failure.kind)
    }

    #[test]
    fn a_time_is_read_as_it_is_shown() {
        for (text, seconds) in [
            ("0s", 0),
            ("1m 30s", 90),
            ("2h 30m", 9000),
            ("1day 1s", 86_401),
            ("90days", 7_776_000),
        ] {
            assert_eq!(duration(text).unwrap().as_secs(), seconds);
            assert_eq!(crate::output::span(seconds), text);
        }
        for (text, ms) in [
            (" 90 ", 90_000),
            ("250ms", 250),
            ("1.5min", 90_000),
            ("2w", 1_209_600_000),
            ("1year", 31_536_000_000),
        ] {
            assert_eq!(duration(text).unwrap().as_millis(), ms);
        }
        assert!(
            ["", "soon", "-1s", "1h ago", "3 parsecs"].iter().all(|text| duration(text).is_err())
        );
    }

    #[test]
    fn a_choice_is_never_a_guess() {
        assert_eq!(pick("BOB"), Err(Kind::Invalid));
        assert_eq!(pick("B\u{43e}b"), Err(Kind::Invalid));
        assert_eq!(pick(" BBBBBB "), Ok(1));
        assert_eq!(pick("bb"), Err(Kind::NotFound));
        assert_eq!(pick("aaaaaa11"), Ok(0), "a name cannot pass for someone else's id");
    }

    #[test]
    fn a_message_with_a_token_is_not_taken_for_a_file() {
        let token = format!("kinfold-link-{}", "0123456789abcdefghjkmnpqrstvwxyz".repeat(2));
        assert!(!names_file(&format!("{token}.")) && !names_file(&format!("w/ love: {token}")));
        assert!(names_file("kinfold-link.txt") && names_file("missing/link") && names_file("-"));
    }
}
