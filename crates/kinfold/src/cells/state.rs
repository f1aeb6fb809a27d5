//! What the answers of its three relays say of a cell.

use itertools::Itertools;
use kinfold_core::layout::Layout;
use kinfold_core::{Cell, CellFigures, Certainty, TwinFigures};
use serde::Serialize;

use super::{PeerStatus, RelayReport};

/// Two clocks that count whole milliseconds may differ by this.
const ROUNDING_MS: u64 = 2;

/// How a cell is, the best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum CellState {
    /// Any one relay may go now, with no confirmed save lost and no wake failed.
    Whole,
    /// All three work together, and will be whole.
    CatchingUp,
    /// Two sure relays work together, and the third is missing, full or slow.
    Reduced,
    /// Two relays work together, but no two sure ones.
    Doubted,
    /// No two relays are known to work together.
    Down,
}

impl CellState {
    /// That of `cell`, by the `reports` of the relays of `layout`.
    pub fn of(cell: Cell, layout: &Layout, reports: &[RelayReport]) -> Self {
        let own = Vec::from_iter(reports.iter().filter(|report| report.cell == Some(cell)));
        let pairs = own.iter().tuple_combinations();
        let works = |a: &RelayReport, b: &RelayReport| {
            (a.link_to(&b.name).or(b.link_to(&a.name)).is_some())
                && a.may_confirm_with(b, layout)
                && b.may_confirm_with(a, layout)
        };
        let pairs = Vec::from_iter(pairs.filter(|(a, b)| works(a, b)));
        match pairs.len() {
            0 => Self::Down,
            3 if own.iter().all(|report| report.is_level(cell, layout)) => Self::Whole,
            3 => Self::CatchingUp,
            _ if pairs.iter().any(|(a, b)| a.is(Certainty::Sure) && b.is(Certainty::Sure)) => {
                Self::Reduced
            }
            _ => Self::Doubted,
        }
    }
}

impl RelayReport {
    /// Whether the link between two twins that both answer has ended within the last second.
    pub(super) fn are_relinking(reports: &[Self]) -> bool {
        let answers = |name: &str| reports.iter().any(|it| it.name == name && it.status.is_some());
        let mut links = reports.iter().flat_map(|it| &it.status).flat_map(|it| &it.twins);
        links.any(|it| it.fault.is_some() && it.fault_s == 0 && answers(&it.name))
    }

    fn figures(&self) -> Option<&CellFigures> {
        self.status.as_ref()?.cell.as_ref()
    }

    fn is(&self, certainty: Certainty) -> bool {
        self.figures().is_some_and(|it| it.certainty == certainty)
    }

    /// Its link to the twin of that name, if that works.
    fn link_to(&self, name: &str) -> Option<&PeerStatus> {
        self.status.as_ref()?.twins.iter().find(|twin| twin.name == name && twin.fault.is_none())
    }

    /// One that has not answered may still do so.
    fn may_confirm_with(&self, twin: &Self, layout: &Layout) -> bool {
        let post = layout.relays().iter().find(|it| it.name == twin.name);
        self.figures().zip(post).is_none_or(|(it, post)| it.confirms_with(post.site))
    }

    /// A relay of the first release with cells shows a bad disk only by its health, and counts tours of former links.
    fn is_level(&self, cell: Cell, layout: &Layout) -> bool {
        let is_of_this_link = |twin: &TwinFigures| {
            let link = layout.relay_of(cell, twin.site).and_then(|post| self.link_to(&post.name));
            let since = twin.caught_up_ms_ago.zip(link);
            since.is_some_and(|(ago_ms, link)| ago_ms <= link.linked_ms + ROUNDING_MS)
        };
        self.status.as_ref().is_some_and(|it| it.unhealthy.is_none())
            && self
                .figures()
                .is_some_and(|it| it.is_whole() && it.twins.iter().all(is_of_this_link))
    }
}

#[cfg(test)]
mod tests {
    use kinfold_core::PeerKey;
    use kinfold_core::crypto::SigningSecret;
    use kinfold_core::layout::{Plan, Post};
    use serde_json::{Value, json};

    use super::*;

    /// The state of a whole cell once each of these fields of a relay's answer has changed.
    fn state(changes: &[(usize, &str, Value)]) -> CellState {
        let relays = (0..3).map(|it| (PeerKey([it; 32]), format!("host-{it}:1")));
        let secret = SigningSecret::from_bytes([9; 32]);
        let layout =
            Layout::sign(1, Plan::in_turn(1, relays), PeerKey([0xee; 32]), &secret).unwrap();
        let report = |(index, post): (usize, &Post)| {
            let twins = layout.twins_of(post).map(|twin| {
                let figures = json!({
                    "site": twin.site, "silent_ms": 0, "queued_bytes": 0, "partitions_behind": 0,
                    "mailboxes_pulled": 0, "caught_up_ms_ago": 500, "certainty": "Sure", "is_slow": false,
                });
                (json!({ "name": twin.name, "linked_ms": 1000 }), figures)
            });
            let (links, figures): (Vec<_>, Vec<_>) = twins.unzip();
            let mut status = json!({ "unhealthy": null, "twins": links, "cell": {
                "certainty": "Sure", "is_cut_off": false, "is_short": false, "is_slow": false,
                "damaged_mailboxes": 0, "waiting_mailboxes": 0,
                "counts": kinfold_core::CellCounts::default(), "twins": figures,
            }});
            for (_, field, value) in changes.iter().filter(|change| change.0 == index) {
                *status.pointer_mut(field).unwrap() = value.clone();
            }
            let (name, site, status) =
                (post.name.clone(), String::new(), serde_json::from_value(status));
            RelayReport { name, site, cell: post.cell, status: status.unwrap(), fault: None }
        };
        CellState::of(0, &layout, &Vec::from_iter(layout.relays().iter().enumerate().map(report)))
    }

    #[test]
    fn a_cell_is_whole_only_once_all_have_caught_up_since_they_met() {
        assert_eq!(state(&[]), CellState::Whole);
        for (field, value) in [
            ("/cell/twins/0/partitions_behind", json!(1)),
            ("/cell/twins/1/caught_up_ms_ago", json!(1003)),
            ("/unhealthy", json!("the disk is full")),
            ("/cell/damaged_mailboxes", json!(1)),
            ("/cell/certainty", json!("Unsure")),
            ("/cell/certainty", json!("New")),
        ] {
            assert_eq!(state(&[(1, field, value)]), CellState::CatchingUp, "{field}");
        }
    }

    #[test]
    fn only_a_link_that_has_just_ended_between_twins_that_answer_is_waited_for() {
        let report = |name: &str, status| {
            let (name, site, status) = (name.into(), String::new(), serde_json::from_value(status));
            RelayReport { name, site, cell: Some(0), status: status.unwrap(), fault: None }
        };
        for (fault_s, twin, expected) in
            [(0, json!({}), true), (1, json!({}), false), (0, Value::Null, false)]
        {
            let own = json!({ "twins": [{ "name": "b", "fault": "ended", "fault_s": fault_s }] });
            let reports = [report("a", own), report("b", twin)];
            assert_eq!(RelayReport::are_relinking(&reports), expected);
        }
    }

    #[test]
    fn a_relay_that_is_full_or_slow_counts_as_missing() {
        for field in ["/cell/is_short", "/cell/is_slow"] {
            assert_eq!(state(&[(2, field, json!(true))]), CellState::Reduced);
            assert_eq!(state(&[1, 2].map(|it| (it, field, json!(true)))), CellState::Down);
        }
        assert_eq!(state(&[(0, "/cell/twins/1/is_slow", json!(true))]), CellState::Reduced);
    }

    #[test]
    fn a_cell_without_a_relay_is_not_said_to_catch_up() {
        let is = |relay, certainty: &str| (relay, "/cell/certainty", json!(certainty));
        assert_eq!(state(&[is(0, "New"), is(1, "Unsure")]), CellState::CatchingUp);
        let without = |relay, twin| (relay, twin, json!({}));
        let away = [(2, "", Value::Null), without(0, "/twins/1"), without(1, "/twins/0")];
        assert_eq!(state(&away), CellState::Reduced);
        assert_eq!(state(&[&away[..], &[is(0, "Unsure")]].concat()), CellState::Doubted);
    }
}
