//! The calls that read the owner's data.

use super::Node;
use super::env::standing::Standing;
use super::owner::values::index::check_key;
use super::owner::values::torn::Extent;
use super::seats::holds_data;
use crate::journal::{Ancestry, Journal};
use crate::{
    Busy, ChangeToken, Changes, Entry, Error, Head, Key, Result, SaveState, Scope, Version,
};

impl Node {
    /// Up to `count` values that `key` has had, replaced and deleted ones too, latest first. Fewer
    /// means the end. To go on, pass the last one's `save` as `after`.
    pub fn history(
        &mut self,
        key: &Key,
        after: Option<&Head>,
        count: usize,
    ) -> Result<Vec<Version>> {
        check_key(&key.context, &key.name)?;
        self.reading_to(Extent::Keys, |node, journal| {
            node.owner().check_not_torn(journal, key)?;
            let newest = node.owner().newest(journal, key)?;
            node.owner().history(journal, key, newest, after, count)
        })
    }

    /// The values of `key`, the preferred one first. Empty if it has none.
    pub fn get(&mut self, key: &Key, scope: Scope) -> Result<Vec<Version>> {
        check_key(&key.context, &key.name)?;
        self.reading_in(scope, Extent::Keys, Some(key), |node, journal, scope| {
            node.owner().check_not_torn(journal, key)?;
            let newest = node.owner().newest(journal, key)?;
            node.owner().reduce(journal, key, newest, scope, usize::MAX)
        })
    }

    /// Up to `count` keys of `context` that start with `prefix` and come after `after`, in order.
    pub fn list(
        &mut self,
        context: &str,
        prefix: &str,
        after: Option<&str>,
        count: usize,
        scope: Scope,
    ) -> Result<Vec<Entry>> {
        check_prefix(context, prefix)?;
        self.reading_in(scope, Extent::Keys, None, |node, journal, scope| {
            node.owner().entries(journal, context, prefix, after, count, scope)
        })
    }

    /// Like [`Self::list`], but only keys with a save that is not acknowledged. A pending delete is a
    /// key with no versions. It looks at up to `count` keys, and also returns the name after which to
    /// go on, unless the listing has ended.
    pub fn list_pending(
        &mut self,
        prefix: &Key,
        after: Option<&str>,
        count: usize,
        scope: Scope,
    ) -> Result<(Vec<Entry>, Option<String>)> {
        check_prefix(&prefix.context, &prefix.name)?;
        self.reading_in(scope, Extent::All, None, |node, journal, scope| {
            node.owner().pending_page(journal, prefix, after, count.max(1), scope)
        })
    }

    /// Up to `count` keys whose values or save states may differ from those at `since`, in
    /// [`Scope::Latest`] or [`Scope::Settled`]. It costs what has changed. Read the keys after this call.
    pub fn changes(&mut self, since: Option<&ChangeToken>, count: usize) -> Result<Changes> {
        self.reading(|node, journal| node.owner().changes(journal, since, count.max(1)))
    }

    /// The contexts that have a key with a value, in order.
    pub fn contexts(&mut self) -> Result<Vec<String>> {
        self.contexts_within(Scope::Latest)
    }

    /// The contexts in which [`Self::list`] finds a key with `scope`, in order.
    pub fn contexts_within(&mut self, scope: Scope) -> Result<Vec<String>> {
        self.reading_in(scope, Extent::All, None, |node, journal, scope| {
            node.owner().contexts_in(journal, scope)
        })
    }

    /// Piece `index` of a value, or `None` past its end. An empty value has no pieces.
    pub fn read_chunk(&mut self, version: &Version, index: u64) -> Result<Option<Vec<u8>>> {
        self.reading_in(Scope::Restored, Extent::Keys, None, |node, journal, _| {
            node.owner().chunk(journal, &version.save, index)
        })
    }

    /// A whole value.
    pub fn read(&mut self, version: &Version) -> Result<Vec<u8>> {
        self.reading_in(Scope::Restored, Extent::Keys, None, |node, journal, _| {
            node.owner().value(journal, version)
        })
    }

    /// How safe a save is. Within one branch of a log, saves are acknowledged in order.
    pub fn save_state(&mut self, save: &Head) -> Result<SaveState> {
        self.check_not_former(save)?;
        self.with(self.env.own()?, |node, journal| {
            let shown = node.env.has_shown(journal, save)?;
            let record = node.env.vault.record(journal.id)?;
            let own = record.has_written(save.log);
            // It may have called the save acknowledged, and must not take that back.
            if record.is_stale() {
                let phase = node.net.phase(&node.env, journal)?;
                return Err(node.net.inactive(&mut node.env, journal, phase)?);
            }
            if record.is_behind() {
                // It may be from an identity that was abandoned.
                let made = journal.ancestry(&mut node.env.rows, save, &record.device.written)?;
                return match (own, shown) {
                    (true, Ancestry::Yes) => Ok(SaveState::Acknowledged),
                    (true, Ancestry::No) if made != Ancestry::No => Ok(SaveState::Pending),
                    _ => Err(Error::Busy(Busy::CatchingUp)),
                };
            }
            let Some(place) = journal.find(&mut node.env.rows, save)? else {
                let unsure = record.device.unsure || !record.device.ready;
                let parked = node.owner().state_if_parked(journal, save)?;
                // Only its author knows that a save which it lacks is not just on its way.
                let own = own || node.owner().is_own_log(journal, save.log)? == Some(true);
                let state = if own && !unsure { SaveState::Lost } else { SaveState::Pending };
                return Ok(parked.unwrap_or(state));
            };
            Ok(match node.owner().state_at(journal, place)? {
                SaveState::Acknowledged if shown != Ancestry::Yes => {
                    node.env.bind_view(journal).map(|()| SaveState::Acknowledged)?
                }
                state => state,
            })
        })
    }

    /// Whether it is known that no later save of the same log is acknowledged before this one: the phone holds it, and the
    /// log has not forked.
    pub fn precedes_rest_of_log(&mut self, save: &Head) -> bool {
        let precedes = |node: &mut Self, journal: &mut Journal| {
            let branches = journal.branches().filter(|(_, it)| it.tip.log == save.log);
            Ok(branches.count() == 1 && journal.find(&mut node.env.rows, save)?.is_some())
        };
        self.env.own().and_then(|id| self.with(id, precedes)).unwrap_or(false)
    }

    /// Binds the view that this wake has brought, so that reading it takes no room on the disk (R14).
    pub(super) fn bind_brought_view(&mut self) -> Result<()> {
        let is_brought = std::mem::take(&mut self.state.has_new_view);
        let Some(id) = self.env.own_journal().filter(|_| is_brought) else { return Ok(()) };
        if self.env.standing(id) != Standing::Sound || self.env.check_not_moving().is_err() {
            return Ok(());
        }
        self.with(id, |node, journal| {
            let record = node.env.vault.record(id)?;
            let may_show = record.device.ready && node.env.device(journal).is_some();
            if may_show { node.env.bind_view(journal) } else { Ok(()) }
        })
    }

    /// A read by the app, which shows that the device is in use (R17). A full disk does without the note,
    /// which only delays a release.
    pub(super) fn reading<T>(
        &mut self,
        read: impl FnOnce(&mut Self, &mut Journal) -> Result<T>,
    ) -> Result<T> {
        self.reading_to(Extent::All, read)
    }

    fn reading_to<T>(
        &mut self,
        extent: Extent,
        read: impl FnOnce(&mut Self, &mut Journal) -> Result<T>,
    ) -> Result<T> {
        self.with(self.env.own()?, |node, journal| {
            node.owner().check_readable_to(journal, extent)?;
            if !node.env.is_disk_full() {
                node.env.note_use(journal)?;
            }
            read(node, journal)
        })
    }

    /// The same in `scope`, of one `key` or of all. [`Scope::Restored`] only says when it may answer,
    /// so `read` gets [`Scope::Latest`] in its place.
    fn reading_in<T>(
        &mut self,
        scope: Scope,
        extent: Extent,
        key: Option<&Key>,
        read: impl FnOnce(&mut Self, &mut Journal, Scope) -> Result<T>,
    ) -> Result<T> {
        let (id, is_early) = (self.env.own()?, scope == Scope::Restored);
        let scope = if is_early { Scope::Latest } else { scope };
        let is_whole = self.env.requested_seat(id).is_some()
            && self.with(id, |node, journal| node.owner().review_whole(journal))?;
        match is_early && is_whole {
            true => self.with(id, |node, journal| read(node, journal, scope)),
            false => self.reading_to(extent, |node, journal| {
                if scope == Scope::Settled {
                    node.owner().check_settled_is_whole(journal, key)?;
                }
                read(node, journal, scope)
            }),
        }
    }

    /// A read that shows none of the owner's data.
    pub(super) fn inspecting<T>(
        &mut self,
        read: impl FnOnce(&mut Self, &mut Journal) -> Result<T>,
    ) -> Result<T> {
        self.with(self.env.own()?, |node, journal| {
            node.owner().check_readable(journal)?;
            read(node, journal)
        })
    }

    /// Up to `count` keys of all contexts that come after `after`, with whatever values this phone
    /// holds. They may be older than ones that it has shown, and keys may be missing.
    ///
    /// This is for a device that has lost its seat, or that cannot catch up, when other reads fail.
    pub fn list_stale(&mut self, after: Option<&Key>, count: usize) -> Result<Vec<Entry>> {
        self.reading_stale(|node, journal| node.owner().all_entries(journal, after, count))
    }

    /// Piece `index` of a value from [`Self::list_stale`], or `None` past its end.
    pub fn read_stale(&mut self, version: &Version, index: u64) -> Result<Option<Vec<u8>>> {
        self.reading_stale(|node, journal| node.owner().chunk(journal, &version.save, index))
    }

    fn reading_stale<T>(
        &mut self,
        read: impl FnOnce(&mut Self, &mut Journal) -> Result<T>,
    ) -> Result<T> {
        self.with(self.env.own()?, |node, journal| {
            let record = node.env.vault.record(journal.id)?;
            // A new device gets the data whole or not at all.
            let was_device = node.env.device(journal).is_none() && holds_data(journal);
            if !record.is_stale() && !record.device.ready && !was_device {
                let phase = node.net.phase(&node.env, journal)?;
                return Err(node.net.inactive(&mut node.env, journal, phase)?);
            }
            if !journal.root.local.indexed.covers(&journal.root.settled) {
                node.owner().gather_keys(journal)?;
                node.owner().index(journal)?;
            }
            node.owner().index_waiting(journal)?;
            read(node, journal)
        })
    }
}

fn check_prefix(context: &str, prefix: &str) -> Result<()> {
    check_key(context, if prefix.is_empty() { "/" } else { prefix })
}
