//! A model of one photo, a rename of it, and further saves under its old name (R1).
//!
//! A device that saves may hold any of the earlier writes, and so may a recovery. Each has the photo.

use stateright::{Model, Property};

use crate::{exhaust, refute};

const NOT_LOST: &str = "without the rename, a photo that nobody has saved over shows";
const NO_RETURN: &str = "a photo that is renamed or saved over does not show";

const WRITES_MAX: usize = 5;

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    /// A write spares the photo while each current write that its device holds does.
    WhileAllSpare,
    /// It replaces all that its device holds.
    Never,
    /// It spares the photo if its device holds any write that does.
    IfAnySpares,
}

/// One bit for each write.
type Writes = u8;

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
struct Write {
    is_rename: bool,
    replaces: Writes,
    spares: bool,
    /// Whether somebody saved over the photo while it showed, in this write or one that its device held.
    is_over_photo: bool,
}

fn among(all: &[Write], view: Writes) -> impl Iterator<Item = (usize, &Write)> + Clone {
    all.iter().enumerate().filter(move |(at, _)| view >> at & 1 == 1)
}

fn all_current_spare(all: &[Write], view: Writes) -> bool {
    let replaced = among(all, view).fold(0, |sum, (_, it)| sum | it.replaces);
    among(all, view & !replaced).all(|(_, it)| it.spares)
}

fn has_rename(all: &[Write], view: Writes) -> bool {
    among(all, view).any(|(_, it)| it.is_rename)
}

fn shows_photo(all: &[Write], view: Writes) -> bool {
    !has_rename(all, view) && all_current_spare(all, view)
}

fn should_show(all: &[Write], view: Writes) -> bool {
    among(all, view).all(|(_, it)| !it.is_rename && !it.is_over_photo)
}

impl Model for Rule {
    type State = Vec<Write>;
    type Action = (bool, Writes);

    fn init_states(&self) -> Vec<Vec<Write>> {
        vec![Vec::new()]
    }

    fn actions(&self, all: &Vec<Write>, actions: &mut Vec<(bool, Writes)>) {
        if all.len() < WRITES_MAX {
            actions.extend((0..1 << all.len()).map(|held| (false, held)));
            actions.extend((!has_rename(all, Writes::MAX)).then_some((true, 0)));
        }
    }

    fn next_state(
        &self,
        all: &Vec<Write>,
        (is_rename, held): (bool, Writes),
    ) -> Option<Vec<Write>> {
        let is_shown = shows_photo(all, held);
        let carries = match self {
            Self::WhileAllSpare => all_current_spare(all, held),
            Self::Never => false,
            Self::IfAnySpares => among(all, held).any(|(_, it)| it.spares),
        };
        let is_over_photo =
            !is_rename && (is_shown || among(all, held).any(|(_, it)| it.is_over_photo));
        let spares = is_rename || (carries && !is_shown);
        Some([&all[..], &[Write { is_rename, replaces: held, spares, is_over_photo }]].concat())
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOT_LOST, |_, all: &Vec<Write>| {
                (0..1 << all.len()).all(|view| shows_photo(all, view) || !should_show(all, view))
            }),
            Property::always(NO_RETURN, |_, all: &Vec<Write>| {
                (0..1 << all.len()).all(|view| should_show(all, view) || !shows_photo(all, view))
            }),
        ]
    }
}

#[test]
fn a_save_under_the_old_name_spares_the_photo_until_somebody_saves_over_it() {
    exhaust(Rule::WhileAllSpare);
    refute(Rule::Never, NOT_LOST);
    refute(Rule::IfAnySpares, NO_RETURN);
}
