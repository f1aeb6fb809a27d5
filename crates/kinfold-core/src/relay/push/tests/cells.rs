//! Two cells, given the notes that links and mailboxes would leave. Relay `3 * cell + site` is in that cell and site.

use std::collections::{BTreeSet, VecDeque};

use super::*;
use crate::crypto::SigningSecret;
use crate::layout::{Layout, Plan};
use crate::relay::{Membership, RelayNode, TrunkOutput, TwinLane, TwinOutput};

const QUESTION: PushReason = PushReason::Question;

struct Cells {
    layout: Arc<Layout>,
    disks: Vec<MemoryDisk>,
    nodes: Vec<Option<RelayNode>>,
    /// How far each one's wall clock is off.
    skews_s: [i64; 6],
    /// The pairs between which nothing crosses.
    parted: BTreeSet<(usize, usize)>,
    /// How long a trunk's frame takes, and those on their way: when each arrives, from whom and at whom.
    delay_ms: u64,
    frames: VecDeque<(u64, PeerKey, usize, Vec<u8>)>,
    carried_bytes: usize,
    starts: u32,
    now_ms: u64,
    /// A phone whose record is in cell 0.
    phone: PeerKey,
}

impl Cells {
    fn new() -> Self {
        let relays = (0..6).map(|it| (PeerKey([it; 32]), format!("relay:{}", it + 1)));
        let secret = SigningSecret::from_bytes([7; 32]);
        let layout =
            Arc::new(Layout::sign(1, Plan::in_turn(2, relays), PeerKey([9; 32]), &secret).unwrap());
        let phone = (0..).map(phone).find(|it| layout.cell_of(&it.0) == 0).unwrap();
        let (disks, nodes) = (0..6).map(|_| (MemoryDisk::default(), None)).unzip();
        let (skews_s, parted, delay_ms, frames, carried_bytes, starts, now_ms) = Default::default();
        let mut cells = Self {
            layout,
            disks,
            nodes,
            skews_s,
            parted,
            delay_ms,
            frames,
            carried_bytes,
            starts,
            now_ms,
            phone,
        };
        for relay in 0..6 {
            cells.start(relay);
            cells.node(relay).mailboxes().exempt_disk().unwrap();
        }
        cells.pushes(10);
        cells
    }

    fn node(&mut self, relay: usize) -> &mut RelayNode {
        self.nodes[relay].as_mut().unwrap()
    }

    fn time(&self, relay: usize) -> Time {
        let wall_s = time(self.now_ms / 1000).wall_s.saturating_add_signed(self.skews_s[relay]);
        Time { monotonic_ms: self.now_ms, ..Time::at(wall_s) }
    }

    fn start(&mut self, relay: usize) {
        self.start_as(relay, true);
    }

    fn start_as(&mut self, relay: usize, sends_pushes: bool) {
        self.stop(relay);
        let (layout, post) = (self.layout.clone(), self.layout.relays()[relay].clone());
        let membership =
            Membership { layout: layout.clone(), cell: post.cell.unwrap(), site: post.site };
        let store = self.disks[relay].store();
        let mut node =
            RelayNode::in_cell(store, Limits::relay(), membership, self.time(relay)).unwrap();
        let ways = PushWays { by_token: Some(Box::new(|_| Ok(()))), ..PushWays::default() };
        self.starts += 1;
        if sends_pushes {
            node.mailboxes().wake_phones(Waking::new(PushBudget::default(), ways, self.starts));
        }
        node.forward(layout, post);
        self.nodes[relay] = Some(node);
        (0..6).for_each(|other| self.link(relay, other));
    }

    fn stop(&mut self, relay: usize) {
        self.nodes[relay] = None;
        (0..6).for_each(|other| self.link(relay, other));
    }

    fn wipe(&mut self, relay: usize) {
        self.disks[relay] = MemoryDisk::default();
        self.start(relay);
    }

    fn part(&mut self, one: usize, other: usize) {
        self.parted.extend([(one, other), (other, one)]);
        self.link(one, other);
    }

    fn heal(&mut self) {
        std::mem::take(&mut self.parted).into_iter().for_each(|(one, other)| self.link(one, other));
    }

    /// Makes their connections anew, or ends them.
    fn link(&mut self, one: usize, other: usize) {
        let is_up = [one, other].iter().all(|it| self.nodes[*it].is_some())
            && !self.parted.contains(&(one, other));
        for (near, far) in [(one, other), (other, one)].into_iter().filter(|_| one != other) {
            let (post, now) = (self.layout.relays()[far].clone(), self.time(near));
            let Some(node) = &mut self.nodes[near] else { continue };
            node.set_time(now);
            node.trunk_down(post.key);
            is_up.then(|| node.trunk_up(post.key));
            for lane in TwinLane::ALL.into_iter().filter(|_| near / 3 == far / 3) {
                node.twin_down(post.site, lane);
                is_up.then(|| node.twin_up(post.site, lane));
            }
        }
    }

    fn note(&mut self, relay: usize, event: Event) {
        let note = Note { phone: self.phone, at_ms: self.now_ms, event };
        self.node(relay).mailboxes().waking.get().unwrap().note([note]);
    }

    /// Notes a token, and lets the cell store it.
    fn register(&mut self, relay: usize, serial: u32) {
        self.note(relay, registers(serial));
        self.pushes(1);
    }

    /// The order of a registration on a link that the phone makes now.
    fn greet(&mut self, relay: usize) -> u64 {
        let (phone, now) = (self.phone, self.time(relay));
        lock(&self.node(relay).mailboxes().waking.get().unwrap().orders).first_on_link(phone, now)
    }

    fn ask(&mut self, relay: usize, journal: u64) {
        self.note(relay, asked(journal, 1, journal, MailboxRank::Only));
    }

    fn has_record(&mut self, relay: usize) -> bool {
        self.node(relay)
            .mailboxes()
            .push_records(None, 9)
            .unwrap()
            .iter()
            .any(|it| !it.1.is_empty())
    }

    /// The pushes of the next seconds, each with how many of those had passed.
    fn pushes(&mut self, seconds: u64) -> Vec<(u64, PhonePush)> {
        let (start_ms, mut pushes) = (self.now_ms, Vec::new());
        while self.now_ms < start_ms + seconds * 1000 {
            let (second, mut is_busy) = ((self.now_ms - start_ms) / 1000, false);
            for relay in 0..6 {
                is_busy |= self.step(relay, &mut |push| pushes.push((second, push)));
            }
            let due_ms = self.nodes.iter().flatten().flat_map(|node| {
                [node.next_timer(), node.mailboxes().waking.get().and_then(|it| it.next_ms())]
            });
            let due_ms = due_ms.flatten().chain(self.frames.front().map(|it| it.0));
            let next_ms = if is_busy { 0 } else { due_ms.min().unwrap_or(u64::MAX) };
            self.now_ms = next_ms.clamp(self.now_ms + 1, start_ms + seconds * 1000);
        }
        pushes
    }

    fn reasons(&mut self, seconds: u64) -> Vec<PushReason> {
        self.pushes(seconds).iter().map(|it| it.1.reason).collect()
    }

    /// Says whether the relay has sent anything.
    fn step(&mut self, relay: usize, deliver: &mut dyn FnMut(PhonePush)) -> bool {
        let (now, own) = (self.time(relay), self.layout.relays()[relay].clone());
        let Some(node) = &mut self.nodes[relay] else { return false };
        node.set_time(now);
        node.flush().unwrap();
        for push in node.forwarder().unwrap().plan_pushes(Turns::ALL, now).unwrap() {
            deliver(push.clone());
            node.mailboxes().waking.get().unwrap().report(
                push,
                PushFate::Delivered,
                now.monotonic_ms,
            );
        }
        let (for_twins, for_trunks) = (node.take_twin_outputs(), node.take_trunk_outputs());
        let mut has_sent = !for_twins.is_empty() || !for_trunks.is_empty();
        for output in for_twins {
            let (TwinOutput::Send(site, ..) | TwinOutput::Close(site, _)) = output;
            let twin = relay / 3 * 3 + site.index();
            match output {
                TwinOutput::Send(_, lane, frame) => {
                    let now = self.time(twin);
                    self.node(twin).set_time(now);
                    self.node(twin).handle_twin_frame(own.site, lane, &frame).unwrap()
                }
                TwinOutput::Close(..) => self.link(relay, twin),
            }
        }
        for output in for_trunks {
            match output {
                TrunkOutput::Send(far, frame) => {
                    let at_ms = self.now_ms + self.delay_ms;
                    self.frames.push_back((at_ms, own.key, far.0[0].into(), frame))
                }
                TrunkOutput::Close(far) => self.link(relay, far.0[0].into()),
            }
        }
        while let Some((_, from, to, frame)) = self.frames.pop_front_if(|it| it.0 <= self.now_ms) {
            self.node(to).handle_trunk_frame(from, &frame);
            (has_sent, self.carried_bytes) = (true, self.carried_bytes + frame.len());
        }
        assert!(self.carried_bytes < 1 << 20, "the twins never stop sending");
        has_sent
    }
}

#[test]
fn a_token_given_to_one_twin_serves_the_notes_of_any_relay_once() {
    let mut cells = Cells::new();
    cells.register(0, 1);
    for relay in 0..6 {
        cells.ask(relay, relay as u64);
        let pushes = cells.pushes(60);
        assert_eq!(
            Vec::from_iter(pushes.iter().map(|it| (it.0, it.1.token.clone()))),
            [(5, token(1))]
        );
    }
    (0..6).for_each(|relay| cells.ask(relay, 9));
    assert_eq!(cells.reasons(DAY_S), [QUESTION]);
}

#[test]
fn a_twin_steps_in_for_a_relay_that_dies_with_a_push_planned() {
    for site in 0..3 {
        let mut cells = Cells::new();
        cells.register(site, 1);
        cells.ask(3 + site, 1);
        cells.note(3 + site, wanted(Need::Agreement));
        cells.pushes(1);
        [site, 3 + site].into_iter().for_each(|relay| cells.stop(relay));
        assert_eq!(cells.reasons(30), [QUESTION, Agreement]);
    }
}

#[test]
fn notes_wait_for_a_cell_that_is_out_of_reach() {
    let mut cells = Cells::new();
    cells.register(0, 1);
    (0..3).for_each(|relay| cells.stop(relay));
    cells.ask(3, 1);
    assert_eq!(cells.reasons(HOUR_S), []);
    (0..2).for_each(|relay| cells.start(relay));
    assert_eq!(cells.reasons(30), [QUESTION]);
}

#[test]
fn a_relay_that_reaches_no_twin_sends_no_push_and_loses_no_question() {
    let mut cells = Cells::new();
    cells.register(0, 1);
    (1..3).for_each(|twin| cells.part(0, twin));
    cells.ask(0, 1);
    cells.ask(1, 2);
    assert_eq!(cells.reasons(600), [QUESTION]);
    cells.heal();
    assert_eq!(cells.reasons(DAY_S), [QUESTION]);
}

#[test]
fn a_twin_that_was_away_brings_back_no_old_token_and_no_question_that_has_ended() {
    let mut cells = Cells::new();
    cells.register(0, 1);
    cells.ask(0, 1);
    cells.pushes(1);
    cells.stop(0);
    cells.note(1, heard(cells.now_ms / 1000 + 1));
    cells.register(1, 2);
    assert_eq!(cells.reasons(DAY_S), []);
    cells.start(0);
    cells.ask(0, 2);
    let pushes = cells.pushes(DAY_S);
    assert_eq!(Vec::from_iter(pushes.into_iter().map(|it| it.1.token)), [token(2)]);
}

/// The late one is read before or after its relay has heard from the twins, or waits there for one.
#[test]
fn a_twin_that_was_paused_brings_back_no_token_that_the_phone_has_given_up() {
    for (later, lag_s) in [None, token(3)].into_iter().flat_map(|it| [(it.clone(), 0), (it, 5)]) {
        let mut cells = Cells::new();
        cells.register(0, 1);
        let earlier = cells.greet(0);
        (1..3).for_each(|twin| cells.part(0, twin));
        cells.pushes(5);
        let order = cells.greet(1);
        cells.note(1, Event::registering(Serial(3), later.clone(), order));
        cells.pushes(5);
        cells.heal();
        cells.pushes(lag_s);
        cells.note(0, Event::registering(Serial(2), token(2), earlier));
        cells.pushes(10);
        cells.ask(2, 1);
        let tokens = Vec::from_iter(cells.pushes(60).into_iter().filter_map(|it| it.1.token));
        assert_eq!(tokens, Vec::from_iter(later));
    }
}

#[test]
fn a_phone_changes_its_token_on_its_second_link_after_the_clocks_have_gone_back() {
    let mut cells = Cells::new();
    let order = cells.greet(0);
    cells.note(0, Event::registering(Serial(1), token(1), order));
    cells.pushes(1);
    cells.skews_s = [-1_000_000; 6];
    (0..6).for_each(|relay| cells.start(relay));
    cells.pushes(10);
    for _ in 0..2 {
        let order = cells.greet(0);
        cells.note(0, Event::registering(Serial(2), token(2), order));
        cells.pushes(1);
    }
    cells.ask(2, 1);
    assert_eq!(cells.pushes(60)[0].1.token, token(2));
}

#[test]
fn disks_that_are_emptied_in_turn_lose_no_token_and_free_no_turn() {
    let mut cells = Cells::new();
    cells.register(0, 1);
    cells.note(0, wanted(Need::Agreement));
    let mut count = cells.pushes(30).len();
    for relay in [0, 1, 2, 0, 1, 2] {
        cells.wipe(relay);
        count += cells.pushes(10).len();
    }
    assert_eq!(count + cells.pushes(90).len(), 2);
    assert_eq!(cells.reasons(HOUR_S - 200), []);
    assert_eq!(cells.reasons(HOUR_S / 2 + 200).first(), Some(&Agreement));
}

#[test]
fn a_cell_that_has_lost_all_memory_shows_questions_and_sends_no_silent_push_for_an_hour() {
    let mut cells = Cells::new();
    (0..3).for_each(|relay| cells.stop(relay));
    (0..3).for_each(|relay| cells.wipe(relay));
    cells.register(0, 1);
    cells.note(0, wanted(Need::Agreement));
    cells.ask(0, 1);
    assert_eq!(cells.reasons(HOUR_S), [QUESTION]);
    assert_eq!(cells.reasons(HOUR_S).first(), Some(&Agreement));
}

#[test]
#[should_panic(expected = "no silent push has come")]
fn known_issue_silent_pushes_go_on_after_two_twins_have_restarted_together() {
    let mut cells = Cells::new();
    cells.register(0, 1);
    (0..2).for_each(|relay| cells.stop(relay));
    (0..2).for_each(|relay| cells.start(relay));
    cells.note(0, wanted(Need::Agreement));
    assert!(cells.reasons(HOUR_S / 2).contains(&Agreement), "no silent push has come");
}

/// A join ends the wants from before the phone was heard, and each look that it fails would write them again.
#[test]
fn twins_whose_notes_conflict_stop_writing_and_show_a_later_question_once() {
    for delay_ms in [0, 3, 40, 400] {
        let mut cells = Cells::new();
        cells.register(0, 1);
        cells.ask(0, 1);
        cells.pushes(1);
        cells.delay_ms = delay_ms;
        (0..2).for_each(|relay| cells.ask(relay, 2));
        cells.now_ms += 1000;
        cells.note(2, heard(cells.now_ms / 1000));
        cells.ask(2, 3);
        cells.pushes(60);
        let records = |cells: &mut Cells| {
            [0, 1, 2].map(|relay| cells.node(relay).mailboxes().push_records(None, 9).unwrap())
        };
        let settled = records(&mut cells);
        cells.pushes(10);
        assert!(records(&mut cells) == settled, "{delay_ms} ms apart, they are still writing");
        assert!(settled.iter().all(|it| *it == settled[0]));
        (0..3).for_each(|relay| cells.ask(relay, 4));
        assert_eq!(cells.reasons(60), [QUESTION], "{delay_ms} ms apart");
    }
}

#[test]
fn one_wrong_clock_expires_no_token() {
    for skew_s in [-1_000_000_000, 1_000_000_000] {
        let mut cells = Cells::new();
        cells.register(1, 1);
        cells.skews_s[0] = skew_s;
        cells.start(0);
        cells.pushes(60);
        (0..3).for_each(|relay| cells.ask(relay, relay as u64));
        assert_eq!(cells.reasons(60), [QUESTION; 3]);
    }
}

#[test]
fn a_record_that_is_put_into_any_relay_reaches_its_own_cell_and_leaves_the_other() {
    let mut old = Cells::new();
    old.register(0, 1);
    let backup = old.node(2).mailboxes().push_records(None, 9).unwrap();
    let lone = lone();
    lone.waking().note([Note { phone: old.phone, at_ms: 0, event: registers(1) }]);
    lone.pushes(0..1);
    let lone = lone.relay.push_records(None, 9).unwrap();
    for (relay, records) in [(1, &backup), (4, &backup), (1, &lone)] {
        let mut cells = Cells::new();
        cells.node(relay).mailboxes().take_push_records(records).unwrap();
        cells.pushes(1);
        assert_eq!(
            [0, 1, 2, 3, 4, 5].map(|it| cells.has_record(it)),
            [true, true, true, false, false, false]
        );
        cells.ask(2, 1);
        assert_eq!(cells.reasons(10), [QUESTION]);
    }
}

#[test]
fn a_phone_whose_journals_are_all_in_other_cells_keeps_its_token_as_long_as_any_member() {
    for (is_member, reasons) in [(true, &[QUESTION][..]), (false, &[])] {
        let mut cells = Cells::new();
        cells.note(0, registers(1));
        is_member.then(|| cells.note(3, Event::Member));
        cells.pushes(40 * DAY_S);
        cells.ask(3, 1);
        assert_eq!(cells.reasons(10), reasons);
    }
}

impl Cells {
    /// Whether a command that removes cell 1 would go ahead, if it held nothing.
    fn lets_cell_1_go(&mut self) -> bool {
        use crate::layout::{Command, Goal, Kept, Reply, Staffing, Step};
        let (secret, mut plan) = (SigningSecret::from_bytes([7; 32]), self.layout.plan().clone());
        plan.holdings.iter_mut().for_each(|it| it.cell = 0);
        let layout = Layout::sign(1, plan.clone(), self.layout.service(), &secret).unwrap();
        let staffing =
            Staffing { sites: plan.sites, relays: plan.relays[..3].into(), lost: [].into() };
        let reply = |(relay, post): (usize, &crate::layout::Post)| {
            let now = self.time(relay);
            let figures = self.node(relay).mailboxes().cell_figures(now);
            (post.key, Reply { kept: Kept::new(layout.clone()), figures, has_word: None })
        };
        let replies = layout.relays().iter().enumerate().map(reply).collect();
        let mut command = Command::new(Goal::Staff(staffing), layout, secret, 1).unwrap();
        assert_eq!(command.hear(&replies, 0), Ok(Step::Next));
        command.hear(&replies, 0) == Ok(Step::Next)
    }
}

#[test]
fn a_cell_is_removed_only_once_its_records_have_reached_their_new_cell() {
    let mut old = Cells::new();
    old.register(0, 1);
    let records = old.node(2).mailboxes().push_records(None, 9).unwrap();
    let mut cells = Cells::new();
    (0..3).for_each(|far| cells.part(4, far));
    cells.node(4).mailboxes().take_push_records(&records).unwrap();
    cells.pushes(10);
    assert!(!cells.lets_cell_1_go());
    cells.heal();
    cells.pushes(2);
    assert!(cells.has_record(0) && cells.lets_cell_1_go());
}

#[test]
#[should_panic(expected = "the removal waits, and the new cell sends pushes: false")]
fn known_issue_a_cell_with_records_is_removed_though_the_new_cell_sends_no_pushes() {
    for sends_pushes in [true, false] {
        let mut old = Cells::new();
        old.register(0, 1);
        let records = old.node(2).mailboxes().push_records(None, 9).unwrap();
        let mut cells = Cells::new();
        (0..3).for_each(|relay| cells.start_as(relay, sends_pushes));
        cells.node(4).mailboxes().take_push_records(&records).unwrap();
        cells.pushes(100);
        assert!(
            cells.lets_cell_1_go(),
            "the removal waits, and the new cell sends pushes: {sends_pushes}"
        );
    }
}

#[test]
fn a_lone_relay_of_an_emptied_cell_hands_over_its_records_and_says_so() {
    for has_record in [false, true] {
        let mut cells = Cells::new();
        cells.register(0, 1);
        let records = cells.node(2).mailboxes().push_records(None, 9).unwrap();
        let (secret, mut plan) = (SigningSecret::from_bytes([7; 32]), cells.layout.plan().clone());
        plan.holdings.iter_mut().for_each(|it| it.cell = 0);
        cells.layout = Arc::new(Layout::sign(2, plan, cells.layout.service(), &secret).unwrap());
        (0..6).for_each(|relay| cells.stop(relay));
        (0..4).for_each(|relay| cells.wipe(relay));
        let (now, lone) = (cells.time(3), cells.node(3).mailboxes().clone());
        has_record.then(|| lone.take_push_records(&records).unwrap());
        assert!(lone.cell_figures(now).unwrap().may_have_foreign_records);
        cells.pushes(100);
        assert!(!lone.cell_figures(cells.time(3)).unwrap().may_have_foreign_records);
        assert_eq!([0, 3].map(|relay| cells.has_record(relay)), [has_record, false]);
    }
}
