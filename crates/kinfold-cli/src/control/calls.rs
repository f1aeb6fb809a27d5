//! Every call that a command can make. One line gives a call's client method, its message and
//! what the host does for it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kinfold::limits::CHUNK_BYTES;
use kinfold::*;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::pages::{Amendments, Page, Query};
use super::{Client, PIECE_BYTES, STREAMED_BYTES, encode};
use crate::failure::{Kind, Result};

/// Some chunks of a value.
#[derive(Serialize, Deserialize)]
pub struct Part {
    pub bytes: ByteBuf,
    /// The chunk to ask for next, unless the value has ended.
    pub next: Option<u64>,
}

/// What one step of a scrub came to.
#[derive(Serialize, Deserialize)]
pub enum Scrubbed {
    Part,
    End,
    Damage(String),
}

/// What becomes of a key's orphans.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Choice {
    /// They stay orphans if the last is a delete.
    KeepValue,
    Keep,
    Discard,
}

/// What a host keeps for one client.
pub(super) struct Session {
    phone: Phone,
    events: Events,
    put: Option<Put>,
    /// The puts of the next batch.
    staged: Vec<KeyEdit>,
    backup: Option<BackingUp>,
    restore: Option<Restoring>,
}

macro_rules! calls {
    ($session:ident, $phone:ident;
     $($name:ident($($argument:ident: $type:ty),*) -> $reply:ty = $work:expr;)*) => {
        #[derive(Serialize, Deserialize)]
        #[allow(non_camel_case_types, clippy::large_enum_variant)]
        pub(super) enum Call {
            $($name { $($argument: $type),* },)*
        }

        impl Client {
            $(pub fn $name(&mut self, $($argument: $type),*) -> Result<$reply> {
                self.call(&Call::$name { $($argument),* })
            })*
        }

        impl Session {
            /// Does the call, and returns the frame of its reply.
            pub(super) async fn answer(&mut self, call: Call) -> Result<Vec<u8>> {
                let $phone = self.phone.clone();
                let $session = self;
                match call {
                    $(Call::$name { $($argument),* } => {
                        let reply: Result<$reply> = $work.await.map_err(Into::into);
                        encode(&reply)
                    })*
                }
            }
        }
    };
}

calls! { session, phone;
    connect() -> () = phone.connect();
    sync(at_most: Duration) -> SyncReport = phone.sync(at_most);
    sync_complete(at_most: Duration) -> SyncReport = phone.sync_complete(at_most);
    shortfalls() -> Vec<Shortfall> = phone.call(|node| Ok(node.outcome().shortfalls));
    notices(at_most: Duration) -> Vec<Option<Event>> = session.notices(at_most);
    relays() -> Vec<Contact> = phone.relays();
    set_push_token(token: PushToken) -> () = phone.set_push_token(&token);
    remove_push_token() -> () = phone.remove_push_token();
    push_status() -> PushStatus = phone.push_status();

    card() -> Card = phone.card();
    create_identity() -> JournalId = phone.create_identity();
    abandon_identity() -> () = phone.abandon_identity();
    succeed(partial: bool) -> Succeeded = phone.succeed(partial);
    former_journal() -> Option<FormerJournal> = phone.former_journal();
    abandon_former(partial: bool) -> () = phone.abandon_former(partial);
    succession_of(invitation: Invitation) -> Option<Succession> = phone.succession_of(&invitation);
    set_pass(pass: Pass) -> () = phone.set_pass(&pass);
    invite(role: Role) -> Invitation = phone.invite(role);
    accept(invitation: Invitation) -> Acceptance = phone.accept(&invitation);
    admit(acceptance: Acceptance) -> () = phone.admit(&acceptance);
    is_renewal(acceptance: Acceptance) -> bool = phone.is_renewal(&acceptance);
    same_person(acceptance: Acceptance) -> Option<Holder> = session.same_person(acceptance);
    admitted() -> Vec<Acceptance> = phone.admitted();
    found(devices: Vec<PeerKey>, holders: Holders) -> IdentityId = phone.found(&devices, &holders);
    holders() -> Holders = phone.holders();
    propose(operation: Operation) -> OperationId = phone.propose(operation);
    waits_for(id: Option<OperationId>) -> Vec<Holdup> = phone.waits_for(id);
    cancel(id: OperationId) -> () = phone.cancel(id);
    operations() -> Vec<(OperationId, OperationState)> = phone.operations();

    recovery_link(journal: JournalId) -> RecoveryLink = phone.recovery_link(journal);
    recover(link: RecoveryLink) -> (OperationId, Request) = phone.recover(&link);
    disown_pending() -> () = phone.disown_pending();
    recovery() -> Option<OperationId> = phone.recovery();
    recovery_progress() -> RecoveryProgress = phone.recovery_progress();
    hand_request(request: Request) -> Hash = phone.hand_request(&request);
    questions() -> Vec<Question> = phone.questions();
    answer(journal: JournalId, id: Hash, yes: bool) -> () = phone.answer(journal, id, yes);
    object(id: Hash) -> () = phone.object(id);

    begin_backup(key: BackupKey, replaced: ByteBuf) -> () =
        async { phone.begin_backup(&key, &replaced).await.map(|it| session.backup = Some(it)) };
    backup_piece() -> Option<ByteBuf> =
        async { begun(session.backup.as_mut())?.next_piece().await.map(|it| it.map(ByteBuf::from)) };
    backup_summary() -> BackupSummary = async { begun(session.backup.as_ref())?.summary() };
    begin_restore(key: BackupKey) -> () =
        async { phone.begin_restore(&key).await.map(|it| session.restore = Some(it)) };
    restore_piece(bytes: ByteBuf) -> () = async { begun(session.restore.as_mut())?.write(&bytes).await };
    finish_restore() -> BackupSummary = async { begun(session.restore.take())?.finish().await };

    situation() -> Situation = phone.situation();
    request_move() -> MoveRequest = phone.request_move();
    move_out(request: MoveRequest) -> () = phone.move_out(&request);
    parcel_page(index: u64) -> Option<ByteBuf> =
        async { phone.parcel_page(index).await.map(|page| page.map(ByteBuf::from)) };
    move_in(page: ByteBuf) -> Taken = phone.take_page(&page);
    move_receipt() -> MoveReceipt = phone.move_receipt();
    move_finish(receipt: MoveReceipt) -> MoveKey = phone.move_finish(&receipt);
    move_key() -> MoveKey = phone.move_key();
    move_unlock(key: MoveKey) -> () = phone.move_unlock(&key);
    move_cancel() -> bool = phone.move_cancel();

    own_journal() -> Option<JournalId> = phone.own_journal();
    journals() -> Vec<JournalId> = phone.journals();
    status(journal: JournalId) -> Status = phone.status(journal);
    export_chain(journal: JournalId) -> Chain = phone.export_chain(journal);
    sign(claims: String) -> String = phone.sign(&claims);
    health() -> Health = phone.health();
    check_health() -> () = phone.check_health();
    scrub(bytes: u64) -> Scrubbed = session.scrub(bytes);
    statuses_or_damage() -> Result<Vec<Status>, String> = session.statuses_or_damage();
    resign(journal: JournalId) -> () = phone.resign(journal);
    resign_and_drop(journal: JournalId) -> () = phone.resign_and_drop(journal);
    wards() -> Vec<Invitation> = phone.wards();
    revocations() -> Vec<Revocation> = phone.revocations();
    take_revocation(revocation: Revocation) -> () = phone.take_revocation(&revocation);
    keys_to_review() -> Vec<Key> = phone.keys_to_review();

    put(key: Key, value: ByteBuf, replaces: Option<Vec<Head>>) -> Head =
        session.put(key, value, replaces);
    put_many(items: Vec<(Key, ByteBuf)>) -> Vec<Result<Head>> = session.put_many(items);
    may_have_lost(keys: Vec<Key>) -> Vec<bool> =
        phone.call(move |node| keys.iter().map(|key| node.may_have_lost(key)).collect());
    check_fits(bytes: u64) -> () = phone.call(move |node| node.check_fits(bytes));
    begin_put(key: Key, replaces: Option<Vec<Head>>) -> () = session.begin_put(key, replaces);
    write(bytes: ByteBuf) -> () = session.write(bytes);
    finish_put() -> Head = session.finish_put();
    delete(key: Key, replaces: Option<Vec<Head>>) -> Head = session.delete(key, replaces);
    stage_put() -> () = session.stage_put();
    apply(deletes: Vec<Key>, expected: Vec<(Key, Vec<Head>)>) -> Vec<Head> =
        session.apply(deletes, expected);
    changes(since: Option<ChangeToken>, count: usize) -> Changes = phone.changes(since.as_ref(), count);
    get(key: Key, scope: Scope) -> Vec<Version> = phone.get(&key, scope);
    history(key: Key, after: Option<Head>, count: usize) -> Vec<Version> =
        phone.history(&key, after, count);
    orphans(after: Option<Head>, count: usize) -> Vec<Orphan> = phone.orphans(after, count);
    end_orphans(keys: Vec<Key>, choice: Choice) -> Vec<Result<Option<Head>>> =
        session.end_orphans(keys, choice);
    read_many(versions: Vec<Version>) -> Vec<ByteBuf> = session.read_many(versions);
    read_part(version: Version, first: u64) -> Part = session.read_part(version, first);
    list(from: Key, after: Option<String>, count: usize, scope: Scope) -> Vec<Entry> =
        phone.list(&from.context, &from.name, after.as_deref(), count, scope);
    page(query: Query, after: Option<String>, count: usize) -> Page =
        phone.call_to_read(move |node| query.page(node, after.as_deref(), count));
    amendments(query: Query, since: ChangeToken, count: usize) -> Option<Amendments> =
        phone.call_to_read(move |node| query.amendments(node, &since, count));
    list_stale(after: Option<Key>, count: usize) -> Vec<Entry> =
        phone.list_stale(after.as_ref(), count);
    read_stale(version: Version, index: u64) -> Option<ByteBuf> =
        phone.call_to_read(move |node| Ok(node.read_stale(&version, index)?.map(ByteBuf::from)));
    space() -> Space = phone.space();
    contexts() -> Vec<String> = phone.contexts();
    contexts_within(scope: Scope) -> Vec<String> = phone.contexts_within(scope);
    save_state(save: Head) -> SaveState = phone.save_state(&save);
}

impl Call {
    pub(super) fn saves(&self) -> bool {
        matches!(
            self,
            Self::put { .. }
                | Self::put_many { .. }
                | Self::finish_put { .. }
                | Self::finish_restore { .. }
                | Self::delete { .. }
                | Self::apply { .. }
                | Self::end_orphans { .. }
        )
    }

    pub(super) fn has_large_reply(&self) -> bool {
        matches!(
            self,
            Self::read_part { .. }
                | Self::read_many { .. }
                | Self::history { .. }
                | Self::orphans { .. }
                | Self::changes { .. }
                | Self::list { .. }
                | Self::page { .. }
                | Self::amendments { .. }
                | Self::list_stale { .. }
                | Self::export_chain { .. }
                | Self::parcel_page { .. }
                | Self::backup_piece { .. }
        )
    }
}

impl Session {
    pub(super) fn new(phone: Phone) -> Self {
        Self {
            events: phone.events(),
            phone,
            put: None,
            staged: Vec::new(),
            backup: None,
            restore: None,
        }
    }

    /// The events since the last call, waiting `at_most` for the first. `None` marks a gap.
    async fn notices(&mut self, mut at_most: Duration) -> Result<Vec<Option<Event>>> {
        let mut notices = Vec::new();
        while notices.len() < 64 {
            match tokio::time::timeout(at_most, self.events.next()).await {
                Ok(Some(Notice::Event(event))) => notices.push(Some(event)),
                Ok(Some(Notice::Missed)) => notices.push(None),
                Ok(None) => return Err(Error::Closed.into()),
                Err(_) => break,
            }
            at_most = Duration::ZERO;
        }
        Ok(notices)
    }

    async fn same_person(&self, acceptance: Acceptance) -> Result<Option<Holder>> {
        self.phone.same_person(&acceptance).await.map_err(|error| match error {
            Error::Io(doubt) => Kind::Busy.because(doubt),
            error => error.into(),
        })
    }

    async fn scrub(&mut self, bytes: u64) -> Result<Scrubbed> {
        Ok(match self.or_damage(move |node| node.scrub(bytes)).await? {
            Ok(false) => Scrubbed::Part,
            Ok(true) => Scrubbed::End,
            Err(damage) => Scrubbed::Damage(damage),
        })
    }

    async fn statuses_or_damage(&mut self) -> Result<Result<Vec<Status>, String>> {
        if let Some(damage) = self.phone.take_opening_damage() {
            return Ok(Err(damage));
        }
        self.or_damage(|node| node.journals().into_iter().map(|id| node.status(id)).collect()).await
    }

    /// Makes a call. If that meets damage, it says which, once the phone has opened again.
    async fn or_damage<T: Send + 'static>(
        &mut self,
        call: impl FnOnce(&mut Node) -> kinfold::Result<T> + Send + 'static,
    ) -> Result<Result<T, String>> {
        self.events = self.phone.events();
        match self.phone.call(call).await {
            Err(Error::Disk(damage @ DiskError::Damaged(_))) => {
                self.reopened().await?;
                Ok(Err(damage.to_string()))
            }
            result => Ok(Ok(result?)),
        }
    }

    /// Waits until the phone has repaired its store and opened again, or says why it cannot.
    async fn reopened(&mut self) -> Result<()> {
        // Together these outlast the longest pause between two tries to open.
        for _ in 0..60 {
            // A phone that has opened says that events were missed.
            if self.notices(Duration::from_millis(100)).await?.iter().any(Option::is_none) {
                return Ok(());
            }
            match self.phone.call(|_| Ok(())).await {
                Err(Error::Disk(DiskError::Damaged(_))) => {}
                result => return Ok(result?),
            }
        }
        Ok(self.phone.call(|_| Ok(())).await?)
    }

    async fn put_many(&self, items: Vec<(Key, ByteBuf)>) -> Result<Vec<Result<Head>>> {
        let items = items.into_iter().map(|(key, value)| (key, value.into_vec())).collect();
        let saves = self.phone.put_many(items).await?;
        Ok(saves.into_iter().map(|save| Ok(save?)).collect())
    }

    /// Keeps the latest orphan of each key that still has any, or discards them.
    async fn end_orphans(
        &self,
        keys: Vec<Key>,
        choice: Choice,
    ) -> Result<Vec<Result<Option<Head>>>> {
        let chosen = BTreeSet::from_iter(keys.clone());
        let end = move |node: &mut Node, key: &Key| {
            let latest = match choice {
                Choice::KeepValue => node.last_orphan(key)?.filter(|it| it.bytes.is_some()),
                Choice::Keep => node.last_orphan(key)?,
                Choice::Discard => node.orphans_of(key)?.into_iter().next(),
            };
            match latest {
                Some(it) if choice == Choice::Discard => {
                    Ok(BTreeMap::from([(key.clone(), node.discard_orphan(&it)?)]))
                }
                Some(it) => node.keep_orphan_among(&it, &chosen),
                None => Ok(BTreeMap::new()),
            }
        };
        let end_all = move |node: &mut Node| {
            let mut saves = BTreeMap::new();
            for key in &keys {
                match end(node, key) {
                    Ok(its) => saves.extend(its.into_iter().map(|(key, it)| (key, Ok(it)))),
                    Err(error @ Error::Disk(_)) => return Err(error),
                    Err(error) => _ = saves.insert(key.clone(), Err(error.into())),
                }
            }
            Ok(keys.iter().map(|key| saves.remove(key).transpose()).collect())
        };
        Ok(self.phone.call_to_save(end_all).await?)
    }

    async fn put(
        &self,
        key: Key,
        value: ByteBuf,
        replaces: Option<Vec<Head>>,
    ) -> kinfold::Result<Head> {
        match replaces {
            Some(replaces) => self.phone.put_if(&key, &value, &replaces).await,
            None => self.phone.put(&key, &value).await,
        }
    }

    async fn delete(&self, key: Key, replaces: Option<Vec<Head>>) -> kinfold::Result<Head> {
        match replaces {
            Some(replaces) => self.phone.delete_if(&key, &replaces).await,
            None => self.phone.delete(&key).await,
        }
    }

    async fn begin_put(&mut self, key: Key, replaces: Option<Vec<Head>>) -> Result<()> {
        self.put = Some(match replaces {
            Some(replaces) => self.phone.begin_put_if(&key, &replaces).await?,
            None => self.phone.begin_put(&key).await?,
        });
        Ok(())
    }

    /// Values that make one piece together.
    async fn read_many(&self, versions: Vec<Version>) -> kinfold::Result<Vec<ByteBuf>> {
        let read = move |node: &mut Node| {
            let mut room_bytes = PIECE_BYTES;
            let values = versions.iter().map(|version| {
                let value = node.read(version)?;
                let too_many = || Error::Invalid("those values are more than a piece".into());
                room_bytes = room_bytes.checked_sub(value.len()).ok_or_else(too_many)?;
                Ok(value.into())
            });
            values.collect()
        };
        self.phone.call_to_read(read).await
    }

    async fn write(&mut self, bytes: ByteBuf) -> Result<()> {
        Ok(self.put.as_mut().ok_or_else(no_put)?.write(&bytes).await?)
    }

    async fn finish_put(&mut self) -> Result<Head> {
        Ok(self.put.take().ok_or_else(no_put)?.finish().await?)
    }

    async fn stage_put(&mut self) -> Result<()> {
        self.staged.push(self.put.take().ok_or_else(no_put)?.into_edit().await?);
        Ok(())
    }

    async fn apply(
        &mut self,
        deletes: Vec<Key>,
        expected: Vec<(Key, Vec<Head>)>,
    ) -> kinfold::Result<Vec<Head>> {
        let changes = self.staged.drain(..).chain(deletes.into_iter().map(KeyEdit::Delete));
        self.phone.apply(changes.collect(), expected).await
    }

    async fn read_part(&self, version: Version, first: u64) -> kinfold::Result<Part> {
        let read = move |node: &mut Node| {
            let mut part = Part { bytes: ByteBuf::new(), next: None };
            let end = first.saturating_add((STREAMED_BYTES / CHUNK_BYTES) as u64);
            for index in first..end {
                let Some(chunk) = node.read_chunk(&version, index)? else { return Ok(part) };
                part.bytes.extend_from_slice(&chunk);
            }
            Ok(Part { next: Some(end), ..part })
        };
        self.phone.call_to_read(read).await
    }
}

fn begun<T>(work: Option<T>) -> kinfold::Result<T> {
    work.ok_or_else(|| Error::Invalid("no backup or restore has begun".into()))
}

fn no_put() -> crate::Failure {
    Kind::Invalid.because("no put has begun")
}
