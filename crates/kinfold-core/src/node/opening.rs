//! Opening a node on whatever its disk holds: current, old, empty or damaged (R14, R15).

use std::collections::BTreeSet;

use crate::crypto::Rng;
use crate::journal::Journal;
use crate::node::env::binding::{Alignment, Doubt, OpenVault};
use crate::node::env::timers::Timers;
use crate::node::{Node, Totals, net};
use crate::rows::{RowKey, Rows, Table};
use crate::statement::{Kind, Statement};
use crate::{Config, Counters, Error, Result, Store, Time, Vault};

impl Node {
    /// Opens a phone, offline. An empty vault makes a new one. `seed` is fresh entropy.
    pub fn open_phone(
        store: Box<dyn Store>,
        vault: Box<dyn Vault>,
        config: Config,
        seed: [u8; 32],
        now: Time,
        repair: bool,
    ) -> Result<Self> {
        let mut rng = Rng::new(seed);
        let (vault, copied) = OpenVault::load(vault, &mut rng)?;
        let mut node = Self::new(store, vault, config, rng, now);
        node.env.card()?.check().map_err(Error::Invalid)?;
        node.env.vault.redo(&mut node.env.rows)?;
        if copied {
            // First, so that no later write can make a copied vault look current.
            node.env.lose_all_seats()?;
            node.env.vault.store_now(&mut node.env.rows, &mut node.env.rng)?;
        }
        if node.env.vault.moving().is_frozen() {
            return node.open_frozen(repair).map(|()| node);
        }
        let is_migrated = node.open_store(repair)?;
        let (alignment, doubts) = node.env.vault.compare(&mut node.env.rows)?;
        let alignment = node.realign_old_store(alignment, is_migrated)?;
        if alignment == Alignment::VaultStale {
            node.env.vault.begin_search();
            node.env.lose_all_seats()?;
            node.env.vault.store_now(&mut node.env.rows, &mut node.env.rng)?;
        }
        if alignment == Alignment::StoreBehind {
            net::Net::forget_push_token(&mut node.env)?;
        }
        for id in node.env.journals() {
            if node.upgrade_journal(id)? || alignment != Alignment::InStep {
                node.with(id, |node, journal| node.distrust(journal, doubts.get(&id)))?;
            }
        }
        if repair || alignment != Alignment::InStep || !node.env.totals.repairs.is_empty() {
            node.env.vault.bind_afresh();
            node.resume_repairs()?;
            node.commit()?;
        } else if node.env.vault.has_old_binding() && node.keyless_journals()?.is_empty() {
            // A journal that the vault lacks may be the identity of a restored phone.
            node.env.vault.name_own();
        }
        node.drop_unfinished_successor()?;
        // Before its user saves anything, if a kill has interrupted that.
        if let Some(own) =
            node.env.own_journal().filter(|own| !node.env.standing(*own).is_repairing())
        {
            node.mend(own)?;
        }
        node.settle_in()?;
        if is_migrated {
            node.erase_old_index()?;
        }
        Ok(node)
    }

    fn new(
        store: Box<dyn Store>,
        mut vault: OpenVault,
        config: Config,
        rng: Rng,
        now: Time,
    ) -> Self {
        vault.set_time(now);
        Self {
            env: crate::node::Env {
                config,
                now,
                rng,
                rows: Rows::new(store).sealing(vault.local_key().clone()),
                totals: Totals::default(),
                vault,
                timers: Timers::default(),
                upkeep: Default::default(),
                due: BTreeSet::new(),
                index_unsynced: false,
                objecting: Default::default(),
                whole_seat: None,
                events: Vec::new(),
                held: Vec::new(),
                wants: Default::default(),
                outputs: Vec::new(),
                counters: Counters::default(),
            },
            state: crate::node::OwnerState::new(),
            totals_stored: Totals::default(),
            cache: Default::default(),
            net: net::Net::default(),
            parcel: Default::default(),
        }
    }

    /// Says whether the store had layout 2.
    pub(super) fn open_store(&mut self, repair: bool) -> Result<bool> {
        let lost = if repair { self.env.rows.salvage()? } else { Some(Vec::new()) };
        let repair = repair || self.is_incomplete()?;
        let lost = if repair { self.with_lost_in_move(lost)? } else { None };
        let is_old = self.raise_version(repair)?;
        self.env.totals = Totals { scrubbed_s: self.env.now.wall_s, ..Totals::default() };
        if is_old {
            self.convert_old_store(repair)?;
        } else if repair {
            self.repairer().begin_repairs(lost.as_deref())?;
        } else if let Some(totals) = self.env.rows.get::<Totals>(&RowKey::new(0, Table::Totals))? {
            (self.env.totals, self.totals_stored) = (totals.clone(), totals);
            self.repairer().park_old_repairs()?;
        }
        Ok(is_old)
    }

    /// Whether the store has a statement that this vault has forgotten, or a report that one of its
    /// seats is lost.
    pub(in crate::node) fn shows_seats_lost(&mut self) -> Result<bool> {
        for id in self.env.journals() {
            for number in self.with(id, |node, journal| node.repairer().prefixes(journal))? {
                let (record, table) =
                    (self.env.vault.record(id)?, RowKey::new(number, Table::Statement));
                let mut from = table.clone();
                while let Some((key, it)) =
                    self.env.rows.scan::<Statement>(&from, &table.clone().end(), 1)?.pop()
                {
                    let is_report = it.slot().kind == Kind::SeatLost;
                    if record.forgot(&it) || (is_report && record.seats.contains(&it.author)) {
                        return Ok(true);
                    }
                    from = key.next();
                }
            }
        }
        Ok(false)
    }

    /// Rids a data folder that is not the vault's latest of all that may no longer hold.
    fn distrust(&mut self, journal: &mut Journal, doubt: Option<&Doubt>) -> Result<()> {
        self.repairer().forget_consents(journal)?;
        self.env.doubt_stance_holders(journal)?;
        self.repairer().unsay(journal, doubt)?;
        self.repairer().shed_foreign_keys(journal)?;
        if self.env.standing(journal.id).is_repairing() {
            Ok(())
        } else {
            self.fall_behind(journal)
        }
    }

    /// The data folder may hold less than the vault remembers of this journal.
    pub(super) fn fall_behind(&mut self, journal: &mut Journal) -> Result<()> {
        if self.env.own_journal() == Some(journal.id) {
            self.owner().renew_notes()?;
            self.env.doubt_second_copies(journal.id)?;
        }
        self.env.vault.record_mut(journal.id)?.distrust_folder();
        self.redraft(journal)?;
        self.owner().remember_held_part(journal)?;
        self.repairer().catch_up(journal)
    }
}
