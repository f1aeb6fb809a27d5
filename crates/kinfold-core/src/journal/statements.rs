//! Taking statements in, and listing the ones held.

use super::{Journal, News, Verdict};
use crate::ids::encode;
use crate::limits::{
    APPROVALS_MAX, CARD_BYTES_MAX, CHALLENGE_FACTS_MAX, COMPACTIONS_MAX, DEVICES_MAX,
    EPOCH_PROPOSALS_MAX, HEADS_MAX, HOLDERS_MAX, KEY_SHARES_PAGE_MAX, PROOF_DEALS_MAX,
    REQUESTS_MAX, SEAT_BRANCHES_MAX, STATEMENT_BYTES_MAX,
};
use crate::proposal::{Change, Motion, ProposalId};
use crate::roster::{Device, Epoch};
use crate::rows::{RowKey, Rows, Table};
use crate::statement::{Body, Item, Kind, Logs, Section, Slot, Statement};
use crate::{PeerKey, Result, Role, SeatKey};

/// Where a statement comes from, which says what is left to check.
#[derive(Clone, Copy, PartialEq)]
enum Origin {
    /// It was signed or checked here.
    Here,
    Peer,
    /// A twin, which took it within bounds of its own.
    Twin,
}

impl Journal {
    /// Checks and stores a statement from a peer.
    pub fn offer_statement(&mut self, rows: &mut Rows, statement: &Statement) -> Result<Verdict> {
        self.take_statement(rows, statement, Origin::Peer)
    }

    /// The same from a twin, however many proposals or closings are held.
    pub fn offer_twins_statement(
        &mut self,
        rows: &mut Rows,
        statement: &Statement,
    ) -> Result<Verdict> {
        self.take_statement(rows, statement, Origin::Twin)
    }

    /// Stores a statement that was signed or checked here.
    pub fn keep_statement(&mut self, rows: &mut Rows, statement: &Statement) -> Result<Verdict> {
        self.take_statement(rows, statement, Origin::Here)
    }

    /// The inventory of one section.
    pub fn items(&self, rows: &mut Rows, section: Section) -> Result<Vec<Item>> {
        if self.is_shelved(section) {
            return Ok(rows.get(&self.shelf_key(section))?.unwrap_or_default());
        }
        Ok(self.root.recent.iter().filter(|item| item.slot.section == section).copied().collect())
    }

    pub fn item(&self, rows: &mut Rows, slot: Slot) -> Result<Option<Item>> {
        let find = |items: &[Item]| items.iter().find(|item| item.slot == slot).copied();
        Ok(match self.is_shelved(slot.section) {
            true => find(&self.items(rows, slot.section)?),
            false => find(&self.root.recent),
        })
    }

    pub fn statement(&self, rows: &mut Rows, slot: Slot) -> Result<Option<Statement>> {
        self.item(rows, slot)?.map(|_| rows.need(&self.slot_key(slot))).transpose()
    }

    pub fn statements(
        &self,
        rows: &mut Rows,
        section: Section,
        kind: Kind,
    ) -> Result<Vec<Statement>> {
        let shelf = self.is_shelved(section).then(|| self.items(rows, section)).transpose()?;
        let items = shelf.as_ref().unwrap_or(&self.root.recent).iter();
        let items = items.filter(|item| (item.slot.section, item.slot.kind) == (section, kind));
        items.map(|item| rows.need(&self.slot_key(item.slot))).collect()
    }

    /// Whether any statement of `kind` is held that is not on a shelf.
    pub fn has_recent(&self, kind: Kind) -> bool {
        self.root.recent.iter().any(|item| item.slot.kind == kind)
    }

    /// Whether the phone in a holder's `seat` has been removed by its own owner.
    pub fn is_revoked(&self, seat: SeatKey) -> bool {
        let mut revoked = self.root.recent.iter().filter(|item| item.slot.kind == Kind::Revoked);
        revoked.any(|item| item.slot == Slot::new(0, Kind::Revoked, seat, 0))
    }

    /// The sections below this one are no longer in `recent`.
    pub fn first_recent(&self) -> Section {
        Section::of(self.epoch.number.saturating_sub(1))
    }

    pub fn is_shelved(&self, section: Section) -> bool {
        section != Section::STANDING && section < self.first_recent()
    }

    pub fn slot_key(&self, slot: Slot) -> RowKey {
        self.key(Table::Statement)
            .number(slot.section.0)
            .bytes(&[slot.kind.byte()])
            .bytes(&slot.tag)
    }

    /// Brings the statements in line with an epoch that has just begun.
    pub(super) fn turn_over(&mut self, rows: &mut Rows) -> Result<()> {
        let (mut shelf, mut early) = (Vec::new(), Vec::new());
        for item in std::mem::take(&mut self.root.recent) {
            let (slot, key) = (item.slot, self.slot_key(item.slot));
            let current = slot.section == Section::of(self.epoch.number);
            let mut kept = !slot.kind.is_passing();
            if current || slot.section == Section::STANDING {
                let statement: Statement = rows.need(&key)?;
                let fits = !current || self.is_allowed(rows, &self.epoch, &statement)?;
                kept = fits && self.signer(rows, &self.epoch, &statement)?.is_some();
                early.extend((kept && current).then_some(statement));
                self.news.extend((!kept && current).then_some(News::Voided));
            }
            match (kept, self.is_shelved(slot.section)) {
                (false, _) => rows.delete(&key)?,
                (true, false) => self.root.recent.push(item),
                (true, true) => shelf.push(item),
            }
        }
        if let Some(item) = shelf.first() {
            rows.put(&self.shelf_key(item.slot.section), &shelf)?;
            self.root.shelved =
                shelf.iter().fold(self.root.shelved, |sum, i| sum.wrapping_add(i.id));
        }
        early.iter().try_for_each(|statement| self.count_statement(rows, statement))
    }

    fn take_statement(
        &mut self,
        rows: &mut Rows,
        statement: &Statement,
        origin: Origin,
    ) -> Result<Verdict> {
        if self.epoch.has_ended() {
            return Ok(Verdict::Known);
        }
        let (slot, current) = (statement.slot(), self.epoch.number);
        // A guardian that has closed may speak in the next epoch before its commit exists.
        let ahead = u64::from(matches!(slot.kind, Kind::Receipt | Kind::KeyShares));
        if self.root.chain == 0 || statement.epoch > current + ahead {
            return Ok(Verdict::NeedsCommits);
        }
        let digest = statement.digest(self.id);
        let item = Item { slot, version: statement.version, id: digest.short() };
        let replaced = self.item(rows, slot)?;
        let (older, vouches) = (replaced > Some(item), slot.kind.vouches());
        if replaced == Some(item)
            || (older && !vouches)
            || (slot.kind.is_passing() && statement.epoch < current)
        {
            return Ok(Verdict::Known);
        }

        let past = statement.epoch < current && !slot.kind.is_standing();
        let past = past.then(|| self.epoch_at(rows, statement.epoch)).transpose()?;
        let epoch = past.as_ref().unwrap_or(&self.epoch);
        let held = replaced.filter(|_| vouches).map(|_| rows.need(&self.slot_key(slot)));
        let held: Option<Statement> = held.transpose()?;
        if let Some(held) = &held {
            let covers = self.vouches_for_all(rows, epoch, statement, held)?;
            if older && (!covers || self.vouches_for_all(rows, epoch, held, statement)?) {
                return Ok(Verdict::Known);
            }
            // Whether a receipt covers the last one shows only once its facts are here.
            if !covers && !self.lacks_receipted(rows, statement)? {
                return Ok(Verdict::Refused);
            }
        }
        let key = match &statement.body {
            Body::Ready(_) => Some(statement.author.0),
            Body::Unready(id) => {
                self.proposed_guardian(rows, *id, statement.author)?.map(|phone| phone.0)
            }
            _ => self.signer(rows, epoch, statement)?,
        };
        let genuine = |key| origin == Origin::Here || statement.signature.verify(&key, &digest);
        if !key.is_some_and(genuine) || !self.is_allowed(rows, epoch, statement)? {
            return Ok(Verdict::Refused);
        }
        let has_room = match (slot.kind, origin) {
            (Kind::Proposal, Origin::Here | Origin::Peer) => {
                self.has_room_for_proposal(rows, statement)?
            }
            (Kind::Closing, Origin::Peer) => self.has_room_for_closing(rows, statement)?,
            _ => true,
        };
        if !has_room {
            return Ok(Verdict::Refused);
        }
        if self.lacks_receipted(rows, statement)? {
            return Ok(Verdict::NeedsFacts);
        }

        if let Some(old) = held.as_ref().and_then(Statement::closing) {
            self.stop_awaiting(rows, statement.epoch, statement.author, &old.heads)?;
        }
        let row = self.slot_key(slot);
        match (replaced, &held) {
            (None, _) => rows.put_over(&row, statement, 0)?,
            (_, Some(held)) => rows.put_over(&row, statement, row.row_bytes(held))?,
            _ => rows.put(&row, statement)?,
        }
        if self.is_shelved(slot.section) {
            let mut shelf = self.items(rows, slot.section)?;
            place(&mut shelf, item);
            rows.put(&self.shelf_key(slot.section), &shelf)?;
            let gone = replaced.map_or(0, |item| item.id);
            self.root.shelved = self.root.shelved.wrapping_add(item.id).wrapping_sub(gone);
        } else {
            place(&mut self.root.recent, item);
        }
        self.dirty = true;
        self.news.push(News::Statement(statement.clone()));
        self.count_statement(rows, statement)?;
        Ok(Verdict::Stored)
    }

    /// The key that must have signed `statement`, if it is to be kept.
    fn signer(
        &self,
        rows: &mut Rows,
        epoch: &Epoch,
        statement: &Statement,
    ) -> Result<Option<[u8; 32]>> {
        Ok(match (signer(epoch, statement), &statement.body) {
            // Or a thief could silence a device's warning against his recovery by removing it.
            (None, Body::Objections(to)) => {
                self.former_device(rows, statement.author, to)?.map(|_| statement.author.0)
            }
            // Or the change would seat a stolen phone as a sound one.
            (None, Body::Revoked) => {
                self.is_proposed(rows, statement.author)?.then_some(statement.author.0)
            }
            (key, _) => key,
        })
    }

    /// Whether an open guardian change names `seat`, as a guardian or a friend.
    fn is_proposed(&self, rows: &mut Rows, seat: SeatKey) -> Result<bool> {
        let open = self.statements(rows, Section::of(self.epoch.number), Kind::Proposal)?;
        Ok(open.iter().any(|said| {
            let Body::Proposal(proposal) = &said.body else { return false };
            matches!(proposal.change(), Some(Change::Deal { circle, .. })
                if circle.seats().any(|it| it.key == seat))
        }))
    }

    /// A receipt replaces an older one, so it must count for at least as much from the start.
    fn lacks_receipted(&self, rows: &mut Rows, statement: &Statement) -> Result<bool> {
        let Body::Receipt { heads, .. } = &statement.body else { return Ok(false) };
        Ok(!self.not_held(rows, heads)?.is_empty())
    }

    /// Whether a proposal is within its author's quota, or a vote names it.
    fn has_room_for_proposal(&self, rows: &mut Rows, statement: &Statement) -> Result<bool> {
        let Body::Proposal(proposal) = &statement.body else { return Ok(false) };
        let held = self.root.recent.iter().filter(|item| item.slot.kind == Kind::Proposal);
        if held.count() >= EPOCH_PROPOSALS_MAX {
            return Ok(false);
        }
        let poll = self.poll(rows)?;
        Ok(proposal.change().is_some_and(|change| poll.has_place_for(statement.author, change))
            || poll.support(proposal.id()).is_enough(1))
    }

    /// Whether a genuine statement is well formed.
    fn is_allowed(&self, rows: &mut Rows, epoch: &Epoch, statement: &Statement) -> Result<bool> {
        let author = statement.author;
        Ok(match &statement.body {
            Body::Vote { approved, vote } => {
                approved.len() <= APPROVALS_MAX && vote.accept <= vote.promise
            }
            Body::Proposal(proposal) => {
                let Motion::Change { proposer, .. } = proposal.motion else { return Ok(false) };
                proposer == author
                    && encode(proposal).len() <= STATEMENT_BYTES_MAX / 2
                    && self.admit(rows, proposal)?.is_ok()
            }
            Body::Ready(id) => self.proposed_guardian(rows, *id, author)?.is_some(),
            Body::Closing(closing) | Body::ClosingWithHandover(closing) => {
                closing.heads.len() <= HEADS_MAX
            }
            Body::KeyShares { page, .. } => {
                // Of an epoch that is still to begin, any device may be new.
                let ahead = statement.epoch > epoch.number;
                let fresh = |device: &Device| [device.joined, epoch.dealt].contains(&epoch.number);
                let all = ahead || epoch.devices.iter().any(fresh);
                let shares = if all { statement.epoch - epoch.dealt + 2 } else { 1 };
                let before = page.saturating_mul(KEY_SHARES_PAGE_MAX as u64);
                let shares = shares.saturating_sub(before).min(KEY_SHARES_PAGE_MAX as u64) as usize;
                let devices = epoch.devices.len() + usize::from(ahead);
                shares > 0 && encode(&statement.body).len() <= devices * (128 + 64 * shares)
            }
            Body::Receipt { logs: Logs::BulkOf(seat), heads } => {
                // An epoch that is still to begin may seat one more.
                let is_next = statement.epoch > epoch.number && *seat == epoch.devices_seated;
                (epoch.has_device(*seat) || is_next) && heads.len() <= HEADS_MAX
            }
            Body::Receipt { heads, .. } => heads.len() <= HEADS_MAX,
            Body::Stance(stance) => {
                let mut requests = stance.requests.iter().map(|(request, _)| request);
                requests.len() <= REQUESTS_MAX
                    && requests.all(|r| r.journal() == self.id && r.is_genuine())
            }
            Body::Objections(requests) => requests.len() <= REQUESTS_MAX,
            Body::Waits { left_s: times, .. } | Body::Dates { ends_s: times, .. } => {
                times.len() <= COMPACTIONS_MAX
            }
            Body::Challenge { facts, .. } => facts.len() <= CHALLENGE_FACTS_MAX,
            Body::Card(cipher) => cipher.len() <= CARD_BYTES_MAX,
            Body::CardKey(_) => encode(&statement.body).len() <= 128 * HOLDERS_MAX,
            Body::Behind(needs) => needs.iter().flatten().count() <= 2 * HEADS_MAX,
            Body::Proof { holds, .. } => {
                holds.heads.len() <= DEVICES_MAX * SEAT_BRANCHES_MAX
                    && holds.handovers.len() <= PROOF_DEALS_MAX
            }
            Body::Handover { .. } | Body::BareHandover(_) => encode(&statement.body).len() <= 256,
            Body::SeatLost
            | Body::Revoked
            | Body::Unready(_)
            | Body::Envelope(_)
            | Body::BareProof { .. }
            | Body::OldProof { .. } => true,
        })
    }

    /// The phone to which the open guardian change `id` gives `seat`.
    fn proposed_guardian(
        &self,
        rows: &mut Rows,
        id: ProposalId,
        seat: SeatKey,
    ) -> Result<Option<PeerKey>> {
        Ok(match self.poll(rows)?.proposal(id).and_then(|proposal| proposal.change()) {
            Some(Change::Deal { circle, .. }) => {
                circle.guardian(seat).map(|index| circle.guardians[index].phone())
            }
            _ => None,
        })
    }

    /// Draws the consequences of a stored statement.
    fn count_statement(&mut self, rows: &mut Rows, statement: &Statement) -> Result<()> {
        let Statement { author, epoch, .. } = *statement;
        match &statement.body {
            Body::Receipt { .. } => {
                let past = (epoch < self.epoch.number).then(|| self.epoch_at(rows, epoch));
                let past = past.transpose()?;
                let held = self.vouched(rows, past.as_ref().unwrap_or(&self.epoch), statement)?;
                self.credit(rows, epoch, author, &held)
            }
            Body::Closing(closing) | Body::ClosingWithHandover(closing) => {
                self.judge_closings(rows, epoch)?;
                self.credit_closing(rows, epoch, author, &closing.heads)
            }
            Body::Stance(_) if !self.root.leavers_free => {
                self.root.leavers_free = self.taken_over_count(rows)? == self.root.covers.len();
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn shelf_key(&self, section: Section) -> RowKey {
        self.key(Table::Shelf).number(section.0)
    }
}

/// The key that must have signed `statement`, if its author may make it in `epoch`.
fn signer(epoch: &Epoch, statement: &Statement) -> Option<[u8; 32]> {
    if statement.body == Body::Revoked {
        // A leaver may still read everything, so its revocation still matters.
        let mut holders = epoch.circle.seats().chain(&epoch.leavers);
        return holders.find(|seat| seat.key == statement.author).map(|seat| seat.key.0);
    }
    if let Body::Waits { .. } = statement.body
        && epoch.leavers.iter().any(|seat| seat.key == statement.author)
    {
        // It hands its count on to the newcomers.
        return Some(statement.author.0);
    }
    let (role, seat) = epoch.seat(statement.author)?;
    let needed = match &statement.body {
        Body::SeatLost => return Some(seat.phone().0),
        Body::Proposal(_) | Body::Objections(_) | Body::Challenge { .. } => Role::Device,
        Body::Card(_) => role,
        Body::Envelope(envelope) => envelope.fits(epoch, role).then_some(role)?,
        Body::CardKey(_) => Role::Device,
        Body::Proof { device, .. }
        | Body::BareProof { device, .. }
        | Body::OldProof { device, .. } => epoch.device(*device).map(|_| Role::Guardian)?,
        _ => Role::Guardian,
    };
    (role == needed).then_some(seat.key.0)
}

fn place(items: &mut Vec<Item>, item: Item) {
    match items.binary_search_by_key(&item.slot, |held| held.slot) {
        Ok(index) => items[index] = item,
        Err(index) => items.insert(index, item),
    }
}
