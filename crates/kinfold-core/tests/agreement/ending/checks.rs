//! Judges each view by what the writers held and showed, and not by what they wrote.

use std::collections::BTreeMap;

use itertools::Itertools;

use super::journal::{Journal, KINDS, Run, Set, bit, each, has, those, union};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    /// A value shows that a smaller view hides.
    Returns,
    /// A value shows beside a write whose device held it, or knew from a firm write that it was replaced.
    ShowsBeside,
    /// A value is hidden that no write in the view knew of, or only from another device's pending list.
    HiddenUnseen,
    /// A view without a rename hides its value, for a write that had seen the rename.
    LosesItsName,
    /// A save descends from another device's pending fact, or a small one from a large value.
    Descends,
    /// The last writes of the logs give another answer than all writes do.
    IndexDiffers,
    /// A replica without the dropped bodies shows other values.
    CompactionChanges,
    /// A value that a write's device knew to be replaced may come before that write.
    ReplacedComesFirst,
    /// The writer lacked the value, and only another device's pending write had replaced it. It shows.
    ShowsBehindPending,
    /// The writer held it, but had never shown it. It is hidden.
    HiddenBehindPending,
}

#[derive(Default)]
pub struct Finds {
    pub histories: u64,
    pub views: u64,
    pub compactions: u64,
    /// The first history with each.
    pub faults: BTreeMap<Fault, String>,
}

/// What a write's device knew of the writes of its key.
#[derive(Clone, Copy, Default)]
struct Known {
    /// Those that it held or had lost, and all that the firm ones among them knew.
    knew: Set,
    /// The same through any write.
    heard: Set,
    /// The same as `knew`, but from the values that showed.
    saw: Set,
    /// The values that showed, and their earlier versions.
    versions: Set,
    /// For a batch's delete, the versions that it held and takes away.
    moved: Set,
}

impl Finds {
    /// Checks the views that have the last save. The others were checked before it.
    pub fn check(&mut self, journal: &Journal) {
        self.histories += 1;
        let (last, run) = (journal.len - 1, &journal.runs[journal.len - 1]);
        let mut wrong = run.below & !journal.closure(journal.firm(&run.save)) & !journal.riders;
        wrong |= if KINDS[run.save.kind].1 { 0 } else { run.below & journal.bulk };
        self.note(Fault::Descends, journal, (0, bit(last)), wrong);
        for key in (0..2).filter(|key| has(journal.writes[*key], last)) {
            let known = known(journal, key);
            journal.cuts(journal.closure(bit(last)), journal.all(), &mut |view| {
                self.views += 1;
                for (fault, values) in judge(journal, &known, key, view) {
                    self.note(fault, journal, (key, view), values);
                }
            });
            journal.cuts(0, journal.all(), &mut |settled| self.compact(journal, key, settled));
        }
    }

    /// Tries each compaction of `key` that the survey of `settled` allows, in each later view with the last save.
    fn compact(&mut self, journal: &Journal, key: usize, settled: Set) {
        let dead = settled & journal.writes[key] & !journal.found(key, settled);
        let subsets = std::iter::successors(Some(dead), |it| Some(it.checked_sub(1)? & dead));
        for dropped in subsets.filter(|it| *it != 0 && journal.may_drop(key, settled, *it)) {
            let mut after = *journal;
            after.writes[key] &= !dropped;
            self.compactions += 1;
            journal.cuts(
                settled | journal.closure(bit(journal.len - 1)),
                journal.all(),
                &mut |view| {
                    let changed =
                        (after.found(key, view) ^ journal.found(key, view)) & journal.puts[key];
                    self.note(Fault::CompactionChanges, &after, (key, view), changed);
                },
            );
        }
    }

    fn note(&mut self, fault: Fault, journal: &Journal, (key, view): (usize, Set), values: Set) {
        if values == 0 || self.faults.contains_key(&fault) {
            return;
        }
        let names = |set: Set| format!("[{}]", each(set).join(" "));
        let mut story = journal.runs[..journal.len].iter().enumerate().map(|(at, run)| {
            let (save, it) = (run.save, run.keys[key]);
            let sets =
                [save.held, save.settled, run.below, it.hashes, it.places, it.rides, it.spared];
            let words = ["holds", "settled", "below", "lists", "by place", "rides", "spares"];
            let sets = words
                .iter()
                .zip(sets)
                .map(|(word, set)| format!("{word} {}", names(set)))
                .join(", ");
            format!("{at}: device {} saves {:?}: {sets}", save.device, KINDS[save.kind])
        });
        let bodies = names(journal.writes[key]);
        let end =
            format!("key {key} with the bodies {bodies} in {}: {}", names(view), names(values));
        self.faults.insert(fault, format!("{}\n{end}", story.join("\n")));
    }
}

fn known(journal: &Journal, key: usize) -> [Known; 16] {
    let (mut all, puts) = ([Known::default(); 16], journal.puts[key]);
    for run in each(journal.writes[key]) {
        let save = &journal.runs[run].save;
        let (held, lost) = (save.held & journal.writes[key], journal.lost(save));
        let (firm, latest) = (held & journal.firm(save), journal.shown(key, save.held));
        let versions = latest & puts | union(latest & puts, |it| all[it].versions);
        all[run] = Known {
            knew: held | lost | union(firm, |it| all[it].knew),
            heard: held | lost | union(held, |it| all[it].heard),
            saw: latest | lost | journal.shown(key, save.settled) | union(firm, |it| all[it].saw),
            versions,
            moved: if has(puts, run) { 0 } else { versions & held },
        };
    }
    all
}

fn judge(journal: &Journal, known: &[Known], key: usize, view: Set) -> [(Fault, Set); 8] {
    let (all, puts) = (journal.writes[key] & view, journal.puts[key]);
    let shown = journal.shown(key, view) & puts;
    let (hidden, lacked) = (puts & view & !shown, journal.deletes(key) & !view);
    let (mut beside, mut behind, mut first) = (0, 0, 0);
    for run in each(all) {
        let (it, Run { save, keys, .. }) = (known[run], &journal.runs[run]);
        let unmoved = shown & !union(lacked & it.heard, |delete| known[delete].heard);
        let is_sure = it.saw | save.settled;
        // A rider is not repeated, so it counts only where its own write does.
        let ridden = union(journal.riders, |it| journal.runs[it].keys[key].rides);
        beside |= unmoved & (save.held & is_sure | it.knew & it.saw & !ridden);
        behind |= unmoved & it.heard & !is_sure;
        if has(shown, run) && keys[key].spared.count_ones() < journal.scope.spares_few {
            let listed =
                union(keys[key].hashes & save.held, |it| journal.runs[it].keys[key].hashes);
            first |= unmoved & listed & !keys[key].spared;
        }
    }
    let unseen = hidden & !union(all, |it| known[it].knew);
    // A writer may end a renamed value only if it showed that or a later version, or lacked the rename.
    let mut may = [0; 16];
    for run in each(journal.writes[key]) {
        let save = &journal.runs[run].save;
        let away = union(lacked & save.held, |it| known[it].moved) & !known[run].versions;
        let firm = journal.firm(save) & journal.writes[key];
        may[run] = (save.held | journal.lost(save) | union(firm, |it| may[it])) & !away;
    }
    let tops = those(view, |it| !has(union(view, |it| journal.runs[it].below), it));
    [
        (Fault::Returns, union(tops, |it| shown & !bit(it) & !journal.shown(key, view & !bit(it)))),
        (Fault::ShowsBeside, beside),
        (Fault::HiddenUnseen, unseen),
        (
            Fault::LosesItsName,
            hidden & !unseen & !union(all, |it| may[it]) & union(lacked, |it| known[it].moved),
        ),
        (Fault::IndexDiffers, shown ^ journal.found(key, view) & puts),
        (Fault::ReplacedComesFirst, first),
        (Fault::ShowsBehindPending, behind),
        (Fault::HiddenBehindPending, hidden & !unseen & !union(all, |it| known[it].saw)),
    ]
}
