//! What `psql` prints for `claim.sql`: an aligned table, or columns with any separator, with or without headings.
//! It may have only the first two columns, a partition and its generation.

use std::collections::BTreeMap;
use std::path::PathBuf;

use kinfold_core::Hash;
use kinfold_core::limits::PARTITIONS;

use crate::{Error, Result, files};

/// Each begins with the time, so one that is lower has lost digits.
const GENERATION_MIN: u64 = 10u64.pow(18);

/// What the old cells have said of each partition.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct Generations(BTreeMap<usize, Row>);

#[derive(Clone, Debug, PartialEq)]
struct Row {
    generation: u64,
    /// The sum of its heads' tags, and its cell's claim.
    claimed: Option<(i128, String)>,
}

/// The statements that claim an old cell.
pub(crate) fn claim_sql(claim: Hash) -> String {
    include_str!("claim.sql").replace("CLAIM", &claim.to_string())
}

impl Generations {
    pub fn load(paths: &[PathBuf]) -> Result<Self> {
        let mut all = Self::default();
        for path in paths {
            let what = "Save what psql prints for the statements of `--print-claim`";
            let advice = |why| format!("{}: {why}. {what}", path.display());
            all.add(&files::read_text(path)?).map_err(advice).map_err(Error::Invalid)?;
        }
        Ok(all)
    }

    pub fn of(&self, partition: usize) -> Option<u64> {
        self.0.get(&partition).map(|it| it.generation)
    }

    /// The sum of the partition's tags, as it was once its cell had been claimed.
    pub fn tags_of(&self, partition: usize) -> Option<i128> {
        Some(self.0.get(&partition)?.claimed.as_ref()?.0)
    }

    /// Whether each cell that has a claim has this one. There is no answer if none has any.
    pub fn have_claim(&self, claim: Hash) -> Option<bool> {
        let (claim, claimed) = (claim.to_string(), self.0.values().flat_map(|it| &it.claimed));
        claimed.map(|(_, its)| *its == claim).min()
    }

    /// Headings, rules and counts of rows are the lines that begin with no number.
    pub(super) fn add(&mut self, text: &str) -> Result<(), String> {
        let mut has_any = false;
        for (line, text) in (1..).zip(text.lines()) {
            let is_border = |it: char| it.is_whitespace() || "|,;\"│║\u{feff}".contains(it);
            let fields = Vec::from_iter(text.split(is_border).filter(|it| !it.is_empty()));
            // A cell that has no partitions prints only these.
            has_any |= matches!(fields[..], ["number", "generation", ..]);
            if !fields.first().is_some_and(|it| it.starts_with(|it: char| it.is_ascii_digit())) {
                continue;
            }
            has_any = true;
            match Row::parse(&fields) {
                // It is still arriving from another cell.
                Some((..PARTITIONS, Row { generation: 0, .. })) => {}
                Some((number @ ..PARTITIONS, row @ Row { generation: GENERATION_MIN.., .. })) => {
                    if self.0.insert(number, row.clone()).is_some_and(|it| it != row) {
                        return Err(format!("line {line} gives partition {number} a second state"));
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

impl Row {
    fn parse(fields: &[&str]) -> Option<(usize, Self)> {
        let ([number, generation], rest) = fields.split_first_chunk()?;
        let claimed = match *rest {
            [] => None,
            // One that was cut short must not pass for another service's.
            [tags, claim] if claim == "broken" || claim.parse::<Hash>().is_ok() => {
                Some((tags.parse().ok()?, claim.into()))
            }
            _ => return None,
        };
        Some((number.parse().ok()?, Self { generation: generation.parse().ok()?, claimed }))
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
            let rows = [0, 1023].map(|number| (number, Row { generation: ONE, claimed: None }));
            assert_eq!(parse(text), Ok(Generations(rows.into())), "{text}");
        }
        assert_eq!(parse(" number | generation\n---+---\n(0 rows)\n"), Ok(Generations::default()));
    }

    #[test]
    fn a_claim_holds_only_if_every_cell_has_it() {
        let (ours, other) = (Hash([1; 32]), Hash([2; 32]));
        let text = format!("BEGIN\nINSERT 0 1\nCOMMIT\n 5 | G | -18446744073709551617 | {ours}\n");
        let all = parse(&text).unwrap();
        assert_eq!((all.tags_of(5), all.tags_of(6)), (Some(-(1 << 64) - 1), None));
        assert_eq!([ours, other].map(|it| all.have_claim(it)), [Some(true), Some(false)]);
        assert_eq!(parse(&(text + "6|G|0|broken")).unwrap().have_claim(ours), Some(false));
        assert_eq!(parse("5|G").unwrap().have_claim(ours), None);
    }

    #[test]
    fn what_is_no_such_table_is_refused_with_its_line() {
        for (text, cause) in [
            ("", "no line has"),
            ("ERROR:  relation \"partitions\" does not exist\n", "no line has"),
            ("0|G\n1|38645271", "line 2 is not"),
            ("0,3.86453E+18", "line 1 is not"),
            ("G|0", "line 1 is not"),
            ("0|G|7|0101", "line 1 is not"),
            ("1024|G", "line 1 is not"),
            ("0|open||0|G", "line 1 is not"),
            ("5|G\n5|3864527110236418012", "line 2 gives partition 5 a second"),
        ] {
            assert!(parse(text).is_err_and(|why| why.contains(cause)), "{text}");
        }
    }
}
