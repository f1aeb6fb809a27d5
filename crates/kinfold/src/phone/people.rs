//! Identities, rosters, operations and recovery.

use kinfold_core::{
    Acceptance, Chain, FactId, Hash, Health, Holder, Holders, Holdup, IdentityId, Invitation,
    JournalId, Key, Operation, OperationId, OperationState, Pass, PeerKey, PushStatus, PushToken,
    Question, RecoveryLink, RecoveryProgress, Request, Revocation, Role, Status, View,
};

use super::{Phone, forward};
use crate::{Error, LookUpOptions, Result, look_up};

impl Phone {
    forward! {
        by call_to_read;
        /// Which relays have taken the push token, and why any has refused it.
        fn push_status() -> PushStatus;
        /// Whether an acceptance offers the same seat as one that was admitted here, so that it needs no second call.
        fn is_renewal(acceptance: &Acceptance) -> bool;
        /// The acceptances that wait for a seat.
        fn admitted() -> Vec<Acceptance>;
        /// Who holds this phone's identity now.
        fn holders() -> Holders;
        /// Whom and what an operation waits for, or with no `id` anything of this phone's identity.
        fn waits_for(id: Option<OperationId>) -> Vec<Holdup>;
        /// How far this phone's recovery has come.
        fn recovery_progress() -> RecoveryProgress;
        /// What waits for this guardian's answer, and what is asked about this device's identity.
        fn questions() -> Vec<Question>;
        /// One journal's roster, and how much of it is held and pending.
        fn status(journal: JournalId) -> Status;
        /// What this replica shows of a journal. It never goes backward.
        fn view(journal: JournalId) -> View;
        /// Every fact that this replica holds of a journal.
        fn fact_ids(journal: JournalId) -> Vec<FactId>;
        /// Whether the owner could recover today, and what each guardian has last proved.
        fn health() -> Health;
        /// On a recovered device: whom its owner held journals for, to ask for those seats again.
        fn wards() -> Vec<Invitation>;
        /// The revocations that removed phones have left, each to hand to its journal's owner.
        fn revocations() -> Vec<Revocation>;
        /// The keys whose value or deletion is by a removed device, and may be from after its removal.
        fn keys_to_review() -> Vec<Key>;
        /// The genesis and the commits, which anyone can verify offline.
        fn export_chain(journal: JournalId) -> Chain;
    }

    forward! {
        by call;
        /// Starts an identity as a draft. Saves work at once, and stay pending until it is founded.
        fn create_identity() -> JournalId;
        /// Gives up a draft, or an identity in which this phone has no seat, and its data with it.
        fn abandon_identity() -> ();
        /// Takes the operator's pass for this phone's journal, with which relays give it mailboxes.
        fn set_pass(pass: &Pass) -> ();
        /// Sets or replaces the token to which relays send this phone's pushes. They get it in this wake
        /// or the next. Call it at each launch: the same token again costs nothing.
        fn set_push_token(token: &PushToken) -> ();
        /// Has the relays drop this phone's push token, in this wake or the next.
        fn remove_push_token() -> ();
        /// An invitation to take a seat in this phone's identity. Several people can use one.
        fn invite(role: Role) -> Invitation;
        /// Accepts an invitation. The acceptance goes back to the owner by hand.
        fn accept(invitation: &Invitation) -> Acceptance;
        /// Keeps an acceptance, so that a genesis or an operation can seat its phone.
        fn admit(acceptance: &Acceptance) -> ();
        /// Signs the genesis, with this phone and `devices` as the owner's devices.
        fn found(devices: &[PeerKey], holders: &Holders) -> IdentityId;
        /// Asks the guardians to agree on a change. It queues behind this device's earlier ones.
        fn propose(operation: Operation) -> OperationId;
        /// Stops waiting for an operation. One that was already published may still win.
        fn cancel(id: OperationId) -> ();
        /// On a guardian: the link with which the owner's new phone starts a recovery.
        fn recovery_link(journal: JournalId) -> RecoveryLink;
        /// On the new phone: the request to hand to the guardians. One link gives one request.
        fn recover(link: &RecoveryLink) -> (OperationId, Request);
        /// Lets this phone's pending saves become orphans if its open request to recover wins.
        fn disown_pending() -> ();
        /// On a guardian: takes a request that came by hand, and returns its question's id.
        fn hand_request(request: &Request) -> Hash;
        /// Answers a question. A no also withdraws a yes that is still held back.
        fn answer(journal: JournalId, question: Hash, yes: bool) -> ();
        /// On an owner's device: tells the guardians that it objects to a recovery.
        fn object(question: Hash) -> ();
        /// Challenges the guardians to prove that they hold the data and their shares.
        fn check_health() -> ();
        /// On a guardian: tells the owner that it wants to be replaced. A friend leaves at once.
        fn resign(journal: JournalId) -> ();
        /// The same, and it drops its copy once the owner can hear of that, or at a second call.
        fn resign_and_drop(journal: JournalId) -> ();
        /// Takes a revocation that came by hand, and passes it on to the journal's other members.
        fn take_revocation(revocation: &Revocation) -> ();
        /// Checks about `bytes` more of the store, and says whether that reached its end.
        fn scrub(bytes: u64) -> bool;
        /// A JWT that proves to a server that this is a device of its identity. `claims` is a JSON
        /// object with the strings `aud` and `nonce`. The server gets the keys from [`crate::look_up`].
        fn sign(claims: &str) -> String;
    }

    /// The guardian or friend whose new phone has made `acceptance`, if that can be told without a call: its
    /// old seat is revoked, and the relays show that the new phone is a device of the same identity.
    /// It dials them for that, even if this phone is offline. If they leave a doubt, the error is [`Error::Io`].
    pub async fn same_person(&self, acceptance: &Acceptance) -> Result<Option<Holder>> {
        let acceptance = acceptance.clone();
        let Some(claim) = self.call(move |node| node.claimed_holder(&acceptance)).await? else {
            return Ok(None);
        };
        let proxy = self.handle.proxy.lock().clone();
        let (mailboxes, spares, relays) =
            (claim.mailboxes, claim.spares.clone(), self.relays().await?);
        let options = LookUpOptions { mailboxes, spares, proxy, ..LookUpOptions::new(relays) };
        if options.relays.is_empty() {
            return Ok(None);
        }
        match look_up(claim.journal, claim.identity, None, &options).await {
            Ok(found) => self.call(move |node| node.judge_claim(claim, &found)).await,
            // No mailbox has that identity, or it has two chains.
            Err(Error::NotFound(_) | Error::Refused(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// The journal of which this phone is a device.
    pub async fn own_journal(&self) -> Result<Option<JournalId>> {
        self.call_to_read(|node| Ok(node.own_journal())).await
    }

    /// This phone's recovery, if it has asked for one.
    pub async fn recovery(&self) -> Result<Option<OperationId>> {
        self.call_to_read(|node| Ok(node.recovery())).await
    }

    /// All journals that this phone has a part in.
    pub async fn journals(&self) -> Result<Vec<JournalId>> {
        self.call_to_read(|node| Ok(node.journals())).await
    }

    /// The open operations, and the last 16 that finished.
    pub async fn operations(&self) -> Result<Vec<(OperationId, OperationState)>> {
        self.call_to_read(|node| Ok(node.operations())).await
    }

    /// Waits until an operation or recovery is done or refused.
    pub async fn wait_operation(&self, id: OperationId) -> Result<OperationState> {
        let wait = self.handle.wait(move |driver, reply| {
            driver.waiters.add_operation(id, reply);
            Ok(())
        });
        wait.await
    }
}
