//! Comparing names and codes as people see them, whatever keyboard or app wrote them.

use unicode_normalization::UnicodeNormalization;

/// The zeros of the digits that keyboards type in place of 0 to 9, and that NFKC leaves alone:
/// Arabic, Persian, the nine main Indian scripts, Thai, Lao, Tibetan, Burmese and Khmer.
const ZEROS: [u32; 16] = [
    0x660, 0x6f0, 0x966, 0x9e6, 0xa66, 0xae6, 0xb66, 0xbe6, 0xc66, 0xce6, 0xd66, 0xe50, 0xed0,
    0xf20, 0x1040, 0x17e0,
];

/// Whether a reader could take one name for the other. Letter case, spacing, invisible characters,
/// the way an accent is stored and letters that Unicode lists as confusable make no difference.
pub fn same_name(one: &str, other: &str) -> bool {
    let shape = |name: &str| unicode_security::skeleton(name).collect::<String>().to_lowercase();
    let (one, other) = (visible(one), visible(other));
    // A capital I looks like a small l, and only as long as it is a capital.
    shape(&one) == shape(&other) || shape(&one.to_lowercase()) == shape(&other.to_lowercase())
}

/// Whether two short codes have the same digits, however they are spaced and in whatever script.
pub fn same_code(one: &str, other: &str) -> bool {
    let digits = |code: &str| code.nfkc().filter_map(digit).collect::<String>();
    digits(one) == digits(other)
}

/// `name` without what takes no room, and with one space between its words.
fn visible(name: &str) -> String {
    let shown: String = name.chars().filter(|character| !is_invisible(*character)).nfkc().collect();
    shown.split_whitespace().collect::<Vec<_>>().join(" ")
}

/// Unicode's default ignorable code points, the blank Braille pattern and the controls.
fn is_invisible(character: char) -> bool {
    (character.is_control() && !character.is_whitespace())
        || matches!(character as u32,
            0xad | 0x34f | 0x61c | 0x115f..=0x1160 | 0x17b4..=0x17b5 | 0x180b..=0x180f
            | 0x200b..=0x200f | 0x202a..=0x202e | 0x2060..=0x206f | 0x2800 | 0x3164
            | 0xfe00..=0xfe0f | 0xfeff | 0xffa0 | 0xfff0..=0xfff8 | 0x1bca0..=0x1bca3
            | 0x1d173..=0x1d17a | 0xe0000..=0xe0fff)
}

/// The digit that `character` stands for. Other letters stay, so that they match no digit.
fn digit(character: char) -> Option<char> {
    let value =
        ZEROS.iter().find_map(|zero| char::from_digit((character as u32).checked_sub(*zero)?, 10));
    match character.to_ascii_lowercase() {
        'o' => Some('0'),
        'i' | 'l' => Some('1'),
        other => value.or((other.is_alphanumeric() && !is_invisible(other)).then_some(other)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_that_look_the_same_are_the_same() {
        for (one, other) in [
            ("Jos\u{e9}", "JOSE\u{301}"),
            ("Mary Ann", " mary\u{a0} ann\r\n"),
            ("Sam", "\u{feff}S\u{200b}am\u{fe0f}\u{202c}"),
            ("Sam", "S\u{430}m"),
            ("Sam", "\u{ff33}\u{ff41}\u{ff4d}"),
            ("Bill", "BiII"),
            ("Ian", "ian"),
            ("O'Neil", "O\u{2019}Neil"),
        ] {
            assert!(same_name(one, other), "{one:?} and {other:?}");
        }
        for (one, other) in [("Sam", "Pam"), ("Jose", "Jos\u{e9}"), ("g1", "g2"), ("Ann", "Anna")] {
            assert!(!same_name(one, other), "{one:?} and {other:?}");
        }
    }

    #[test]
    fn codes_that_look_the_same_are_the_same() {
        for typed in [
            " 1204-5678.\r\n",
            "l2O4\u{a0}56\u{200b}78",
            "\u{ff11}\u{ff12}\u{ff10}\u{ff14}\u{3000}5678",
            "\u{661}\u{662}\u{660}\u{664} \u{6f5}\u{6f6}\u{96d}\u{e58}",
        ] {
            assert!(same_code(typed, "1204 5678"), "{typed:?}");
        }
        for typed in ["1204 5679", "1204 567", "1204 56789", "1204 x5678", ""] {
            assert!(!same_code(typed, "1204 5678"), "{typed:?}");
        }
    }
}
