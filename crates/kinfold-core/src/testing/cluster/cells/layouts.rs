//! An operator's commands, and the layouts that relays pass on.
//!
//! A relay keeps its layout in its vault, so a machine that is put back has an old one. One that a layout lacks goes on
//! under its last, until the command is done and its host takes the place of the new relay.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::super::{
    Apps, Arrival, Cluster, Host, HostId, MILLISECOND_US, SECOND_US, Weather, network,
};
use crate::crypto::SigningSecret;
use crate::ids::{decode, encode};
use crate::layout::{Command, Goal, Kept, Layout, PlannedRelay, Post, Reply, Staffing, Step};
use crate::{Cell, Hash, Membership, PeerKey, Result, VaultContents};

/// How long a command takes for each relay, so that faults come between them.
const ASK_US: u64 = 2 * MILLISECOND_US;
/// While it waits for the same thing, its pause doubles from the first of these to the second, until a relay or
/// a link changes. So a site that is away for months costs few steps.
const PAUSE_US_MIN: u64 = 100 * MILLISECOND_US;
const PAUSE_US_MAX: u64 = 86_400 * SECOND_US;

/// Whoever has the key that signs a cluster's layouts.
pub(in crate::testing::cluster) struct Operator {
    pub layout: Layout,
    runs: u32,
    run: Option<Run>,
    outcome: Option<Result<()>>,
}

struct Run {
    goal: Goal,
    command: Command,
    /// Whom it has yet to ask in this turn, and what the others have replied.
    unasked: Vec<Post>,
    replies: BTreeMap<PeerKey, Reply>,
    waited: (String, u64),
    due_us: u64,
}

pub(super) fn signer() -> SigningSecret {
    SigningSecret::from_bytes(Hash::of("kinfold simulated operator", &()).0)
}

impl Operator {
    pub fn new(layout: Layout) -> Self {
        Self { layout, runs: 0, run: None, outcome: None }
    }

    fn begin(&mut self, goal: &Goal) -> Option<Command> {
        self.runs += 1;
        Command::new(goal.clone(), self.layout.clone(), signer(), self.runs).ok()
    }
}

impl<W: Weather, A: Apps> Cluster<W, A> {
    /// The operator's, if its relays form cells.
    pub fn layout(&self) -> Option<&Layout> {
        self.operator.as_ref().map(|operator| &operator.layout)
    }

    /// The relays of that layout, where each of these hosts has a new name and key, and this cell.
    pub fn staffing(
        &self,
        new: &[(HostId, Option<Cell>)],
        lost: BTreeSet<Cell>,
    ) -> Option<Staffing> {
        let layout = self.layout()?;
        let mut relays = layout.plan().relays.clone();
        for (id, cell) in new {
            let relay = relays.iter_mut().find(|it| network::host_at(&it.address) == Some(*id))?;
            let name = format!("relay-{id}-after-{}", layout.number());
            let key = PeerKey(Hash::of("kinfold simulated relay", &name).0);
            *relay = PlannedRelay { name, key, cell: *cell, ..relay.clone() };
        }
        Some(Staffing { sites: layout.plan().sites.clone(), relays, lost })
    }

    /// Kills the command that runs, and begins one for `goal`, if there is one. That is run again until it succeeds,
    /// or withdraws its own move.
    pub fn command(&mut self, goal: Option<Goal>) {
        let due_us = self.now_us();
        let Some(operator) = &mut self.operator else { return };
        let (unasked, replies, waited) = Default::default();
        let begin = |goal| {
            Some(Run { command: operator.begin(&goal)?, goal, unasked, replies, waited, due_us })
        };
        (operator.run, operator.outcome) = (goal.and_then(begin), None);
        self.network.tell(0, due_us, Arrival::Operator);
    }

    /// Takes a relay and its disk away for good. Its host waits, out of reach, for the relay that replaces it.
    pub fn lose_relay(&mut self, id: HostId) {
        self.kill(id);
        self.peers[id].disk.wipe();
        self.peers[id].key = PeerKey::default();
        self.peers[id].online.then(|| self.restart(id));
    }

    /// How the last run of that command has ended, if any has.
    pub fn command_outcome(&self) -> Option<&Result<()>> {
        self.operator.as_ref()?.outcome.as_ref()
    }

    /// Whether that command still runs, or will again.
    pub fn is_commanding(&self) -> bool {
        self.operator.as_ref().is_some_and(|operator| operator.run.is_some())
    }

    /// Has the command ask one more relay, or hear the replies.
    pub(in crate::testing::cluster) fn operate(&mut self) {
        let is_due = |run: &mut Run| run.due_us <= self.network.now_us();
        let Some(mut run) = self.operator.as_mut().and_then(|it| it.run.take_if(is_due)) else {
            return;
        };
        if run.unasked.is_empty() {
            run.unasked = run.command.relays();
        }
        if let Some(post) = run.unasked.pop() {
            let request = run.command.request();
            self.audit.iter_mut().for_each(|audit| audit.note_layout(&request.layout));
            let reply =
                self.host_of(&post).and_then(|id| self.change_kept(id, |it| it.obey(&request)));
            run.replies.extend(reply.map(|reply| (post.key, reply)));
        }
        let now_ms = self.now_us() / MILLISECOND_US;
        let step = match run.unasked.is_empty() {
            true => run.command.hear(&std::mem::take(&mut run.replies), now_ms),
            false => Ok(Step::Next),
        };
        let Some(operator) = &mut self.operator else { return };
        let what = match step {
            Ok(Step::Done) => return self.end_command(run.command.settled(), Ok(())),
            Err(error) if run.command.refusal() == Some(&error) => {
                return self.end_command(run.command.settled(), Err(error));
            }
            Ok(Step::Next) => None,
            Ok(Step::Wait(what)) => Some(what),
            Err(error) => {
                operator.begin(&run.goal).into_iter().for_each(|again| run.command = again);
                operator.outcome = Some(Err(error));
                Some(run.waited.0.clone())
            }
        };
        let pause_us = what.map_or(ASK_US, |what| {
            let pause_us = if what == run.waited.0 { 2 * run.waited.1 } else { 0 };
            run.waited = (what, pause_us.clamp(PAUSE_US_MIN, PAUSE_US_MAX));
            run.waited.1
        });
        run.due_us = self.network.now_us() + pause_us;
        self.network.tell(0, run.due_us, Arrival::Operator);
        operator.run = Some(run);
    }

    /// Ends a long pause of the command.
    pub(super) fn hurry_command(&mut self) {
        let due_us = self.now_us() + PAUSE_US_MIN;
        let Some(run) = self.operator.as_mut().and_then(|it| it.run.as_mut()) else { return };
        run.waited.1 = 0;
        if run.due_us > due_us {
            run.due_us = due_us;
            self.network.tell(0, due_us, Arrival::Operator);
        }
    }

    /// Has whichever of two relays that meet has the later layout show it to the other.
    pub(super) fn compare_layouts(&mut self, pair: [HostId; 2]) {
        for [from, to] in [pair, [pair[1], pair[0]]] {
            let [later, other] =
                [from, to].map(|id| self.peers[id].post.as_ref().map(|it| it.0.clone()));
            if let Some((later, _)) = later.zip(other).filter(|(it, other)| it.is_later_than(other))
                && self.peers[from].paused.is_none()
            {
                self.change_kept(to, |kept| kept.meet(&later));
            }
        }
    }

    /// The host that runs as the relay at `post`.
    pub(super) fn host_of(&self, post: &Post) -> Option<HostId> {
        network::host_at(&post.address).filter(|id| {
            let host = &self.peers[*id];
            host.runs_in_service() && host.post.as_ref().is_some_and(|it| it.1.key == post.key)
        })
    }

    /// Gives a host the place of the relay at `post`, as a machine does that gets its folder from `init`.
    pub(super) fn install(&mut self, id: HostId, layout: &Layout, post: &Post) {
        let (host, layout, site) = (&mut self.peers[id], Arc::new(layout.clone()), post.site);
        (host.key, host.site) = (layout.service(), Some(site.index()));
        host.membership = post.cell.map(|cell| Membership { layout: layout.clone(), cell, site });
        (host.kept, host.post) = (None, Some((layout, post.clone())));
    }

    fn end_command(&mut self, layout: &Layout, outcome: Result<()>) {
        let Some(operator) = &mut self.operator else { return };
        operator.outcome = Some(outcome);
        let last = std::mem::replace(&mut operator.layout, layout.clone());
        for post in layout.relays().iter().filter(|it| last.relay_with(it.key).is_none()) {
            let Some(id) = network::host_at(&post.address) else { continue };
            self.kill(id);
            self.peers[id].disk.wipe();
            self.install(id, layout, post);
            self.peers[id].has_been_in_cell =
                post.cell.is_some_and(|it| last.cells().contains(&it));
            self.peers[id].online.then(|| self.restart(id));
        }
    }

    /// There is no reply from a relay that is frozen, whose disk fails, or that the layout lacks.
    fn change_kept(&mut self, id: HostId, change: impl FnOnce(&mut Kept)) -> Option<Reply> {
        let (now, before) = (self.time(id), self.peers[id].kept.clone()?);
        let (mut kept, key) = (before.clone(), self.peers[id].post.as_ref()?.1.key);
        change(&mut kept);
        kept.layout.relay_with(key).filter(|_| self.peers[id].paused.is_none())?;
        let figures = self.with_host(id, |host, _| {
            if kept != before {
                host.disk.vault().store(&encode(&kept))?;
                let layout = host.work_under(kept.clone());
                host.relay.iter().for_each(|relay| relay.adopt_layout(&layout));
            }
            Ok(host.relay.as_ref().and_then(|relay| relay.mailboxes().cell_figures(now)))
        })?;
        if kept.layout != before.layout {
            self.stir(id);
            self.call_twins();
        }
        Some(Reply { kept, figures, has_word: None })
    }
}

impl Host {
    pub(super) fn runs_in_service(&self) -> bool {
        self.post.as_ref().is_some_and(|(layout, _)| self.answers_for(layout.service()))
    }

    /// Reads the layout under which a relay of a service starts. Its vault may be that of a relay which it has replaced.
    pub(in crate::testing::cluster) fn load_layout(&mut self) -> Result<()> {
        let Some((given, own)) = self.post.clone() else { return Ok(()) };
        let kept = match self.disk.vault().load()? {
            VaultContents::Current(bytes) | VaultContents::Copied(bytes) => decode::<Kept>(&bytes),
            VaultContents::Empty => None,
        };
        let is_its_own = |it: &Kept| it.layout.relay_with(own.key).is_some();
        let kept = kept.filter(is_its_own).unwrap_or_else(|| Kept::new(Layout::clone(&given)));
        self.work_under(kept);
        Ok(())
    }

    fn work_under(&mut self, kept: Kept) -> Arc<Layout> {
        let layout = Arc::new(kept.layout.clone());
        self.kept = Some(kept);
        self.post.iter_mut().for_each(|(it, _)| *it = layout.clone());
        self.membership.iter_mut().for_each(|it| it.layout = layout.clone());
        layout
    }
}
