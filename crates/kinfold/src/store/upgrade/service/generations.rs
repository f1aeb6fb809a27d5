//! What `psql` prints for [`QUERY`]: an aligned table, or columns with any separator, with or without headings.

use std::collections::BTreeMap;
use std::path::PathBuf;

use kinfold_core::limits::PARTITIONS;

use crate::{Error, Result, files};

const QUERY: &str = "select number, generation from kinfold.partitions";
/// Each begins with the time, so one that is lower has lost digits.
const GENERATION_MIN: u64 = 10u64.pow(18);

/// The generation of each partition, as far as it is known.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct Generations(BTreeMap<usize, u64>);

impl Generations {
    pub fn load(paths: &[PathBuf]) -> Result<Self> {
        let mut all = Self::default();
        for path in paths {
            let advice = |why| format!("{}: {why}. Save what `{QUERY}` prints", path.display());
            all.add(&files::read_text(path)?).map_err(advice).map_err(Error::Invalid)?;
        }
        Ok(all)
    }

    pub fn of(&self, partition: usize) -> Option<u64> {
        self.0.get(&partition).copied()
    }

    /// Headings, rules and counts of rows are the lines that begin with no number.
    pub(super) fn add(&mut self, text: &str) -> Result<(), String> {
        let mut has_any = false;
        for (line, text) in (1..).zip(text.lines()) {
            let is_border = |it: char| it.is_whitespace() || "|,;\"│║\u{feff}".contains(it);
            let fields = Vec::from_iter(text.split(is_border).filter(|it| !it.is_empty()));
            // A cell that has no partitions prints only these.
            has_any |= matches!(fields[..], ["number", "generation"]);
            if !fields.first().is_some_and(|it| it.starts_with(|it: char| it.is_ascii_digit())) {
                continue;
            }
            let row = match fields[..] {
                [number, generation] => number.parse().ok().zip(generation.parse().ok()),
                _ => None,
            };
            has_any = true;
            match row {
                // It is still arriving from another cell.
                Some((..PARTITIONS, 0)) => {}
                Some((number @ ..PARTITIONS, generation @ GENERATION_MIN..)) => {
                    if self.0.insert(number, generation).is_some_and(|it| it != generation) {
                        return Err(format!(
                            "line {line} gives partition {number} a second generation"
                        ));
                    }
                }
                _ => {
                    return Err(format!("line {line} is not a partition and its whole generation"));
                }
            }
        }
        has_any.then_some(()).ok_or_else(|| "no line has a partition and its generation".into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ONE: u64 = 3_864_527_110_236_418_011;

    fn parse(text: &str) -> Result<Generations, String> {
        let mut all = Generations::default();
        all.add(&text.replace('G', &ONE.to_string())).map(|()| all)
    }

    #[test]
    fn every_form_that_psql_prints_gives_the_same() {
        for text in [
            " number |     generation\n--------+-----\n      0 | G\n   1023 | G\n 7 | 0\n(3 rows)\n\n",
            "\u{feff}number,generation\r\n0,G\r\n1023,G\r\n",
            "\u{feff}0|G\n1023|G",
            "Timing is on.\nnumber\tgeneration\n0\tG\n1023\tG\n(2 Zeilen)\nTime: 1.2 ms\n",
            "┌──┬──┐\n│ number │ generation │\n├──┼──┤\n│ 0 │ G │\n│ 1023 │ G │\n└──┴──┘\n",
            "\"number\";\"generation\"\n\"0\";\"G\"\n\"1023\";\"G\"\n\"0\";\"G\"\n",
        ] {
            assert_eq!(parse(text), Ok(Generations([(0, ONE), (1023, ONE)].into())), "{text}");
        }
        assert_eq!(parse(" number | generation\n---+---\n(0 rows)\n"), Ok(Generations::default()));
    }

    #[test]
    fn what_is_no_such_table_is_refused_with_its_line() {
        for (text, cause) in [
            ("", "no line has"),
            ("ERROR:  relation \"partitions\" does not exist\n", "no line has"),
            ("0|G\n1|38645271", "line 2 is not"),
            ("0,3.86453E+18", "line 1 is not"),
            ("G|0", "line 1 is not"),
            ("1024|G", "line 1 is not"),
            ("0|open||0|G", "line 1 is not"),
            ("5|G\n5|3864527110236418012", "line 2 gives partition 5 a second"),
        ] {
            assert!(parse(text).is_err_and(|why| why.contains(cause)), "{text}");
        }
    }
}
