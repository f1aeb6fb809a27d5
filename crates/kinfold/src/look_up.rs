//! Looking up the keys of an identity's devices, as a server does that checks a sign-in.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use kinfold_core::crypto::SigningSecret;
use kinfold_core::{
    Cause, Config, Contact, DialRank, IdentityId, Inquiry, JournalId, KeyState, LookUp, LookedUp,
    Next, PeerKey, mailboxes,
};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::files::entropy;
use crate::net::{Bounds, Credentials, Directory, Host, Meter, Received, Settings, fault};
use crate::relay_list::check_relays;
use crate::{Error, Proxy, Result};

/// How long to stay away from a relay that is too busy for a handshake.
const REFUSED_MS: u32 = 1_000;
/// How often it dials a relay again whose link has ended amid the answer. Another site may then give it.
const CUT_LINKS_MAX: u32 = 2;

/// Where and how a [`look_up`] asks.
#[derive(Clone)]
pub struct LookUpOptions {
    /// The whole list of relays that the app's phones use.
    pub relays: Vec<Contact>,
    /// The relays that any version of the app ships with. One that does not
    /// answer is a doubt. If `relays` is an operator's signed list they must be given, and those on it are not asked.
    pub spares: Vec<Contact>,
    /// How many relays keep a mailbox for each journal, as in the phones' [`Config`]: 2.
    pub mailboxes: usize,
    /// The HTTP proxy that carries every dial: none.
    pub proxy: Option<Proxy>,
    /// How long to wait for the slowest mailbox: 10 s.
    pub at_most: Duration,
}

impl LookUpOptions {
    /// The defaults, for an app with these relays.
    pub fn new(relays: Vec<Contact>) -> Self {
        let (mailboxes, at_most) = (Config::default().mailboxes, Duration::from_secs(10));
        Self { relays, spares: Vec::new(), mailboxes, proxy: None, at_most }
    }
}

/// The keys with which to check the tokens that an identity's devices [sign](crate::Phone::sign).
///
/// It asks each of the journal's mailboxes for the commits since `earlier`, verifies them, and takes
/// the longer chain. It never goes behind `earlier`, and returns those keys again if no mailbox
/// answers, so check [`LookedUp::objection`]. Chains that differ are [`Error::Refused`].
pub async fn look_up(
    journal: JournalId,
    identity: IdentityId,
    earlier: Option<&KeyState>,
    options: &LookUpOptions,
) -> Result<LookedUp> {
    check_relays(&options.relays)?;
    check_relays(&options.spares)?;
    let mailboxes = mailboxes(&journal.0, &options.relays, options.mailboxes);
    if mailboxes.is_empty() {
        return Err(Error::Invalid("a look-up needs at least one relay".into()));
    }
    let (look_up, key) = (LookUp::new(journal, identity, earlier)?, entropy()?);
    let key = SigningSecret::from_bytes(key);
    let spares =
        options.spares.iter().filter(|spare| mailboxes.iter().all(|it| it.key != spare.key));
    let (listed, unlisted): (Vec<_>, Vec<_>) =
        spares.partition(|spare| options.relays.iter().any(|it| it.key == spare.key));
    let asked = [&mailboxes[..], &unlisted, &listed].concat().into_iter();
    let mut inquiries = Vec::from_iter(asked.map(|it| look_up.inquiry(it.clone(), &key)));
    let settings = Settings {
        runtime: tokio::runtime::Handle::current(),
        listener: None,
        bounds: Bounds::PHONE,
        // With an operator, even one that has signed nothing, it is handed each relay's list.
        directory: Arc::new(Directory::new(Vec::new(), Some(PeerKey(key.public())))),
        meter: Arc::new(Meter::new()),
        proxy: Arc::new(Mutex::new(options.proxy.clone())),
    };
    let host = Host::new(&settings, Credentials::new(&key), &CancellationToken::new());
    let rank = DialRank::new(false, key.public()[0]);
    // Phones that follow a signed list use no relay on it but the mailboxes.
    let (count, first) = (mailboxes.len(), mailboxes.len() + unlisted.len());
    let is_signed = |inquiries: &[Inquiry]| inquiries[..count].iter().any(Inquiry::has_signed_list);
    let all = async {
        ask(&host, &mut inquiries[..first], rank).await;
        if !is_signed(&inquiries) {
            ask(&host, &mut inquiries[first..], rank).await;
        }
    };
    // An inquiry that time cuts short says so itself, and keeps what it has verified.
    let _ = timeout(options.at_most, all).await;
    if is_signed(&inquiries) {
        inquiries.truncate(first);
    }
    let (inquiries, spares) = inquiries.split_at(count);
    let now_s = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    look_up.finish(inquiries, Some(spares).filter(|_| !options.spares.is_empty()), now_s)
}

/// Runs the `inquiries` side by side, each to its end.
async fn ask(host: &Arc<Host>, inquiries: &mut [Inquiry], rank: DialRank) {
    let all = inquiries.iter_mut().map(|inquiry| async move {
        let mut cuts = 0;
        while let Next::Redial { after_ms } = call(host, inquiry, rank, &mut cuts).await {
            sleep(Duration::from_millis(after_ms.into())).await;
        }
    });
    join_all(all).await;
}

/// Runs `inquiry` on one link, and counts it among the `cuts` if it ends early.
async fn call(host: &Arc<Host>, inquiry: &mut Inquiry, rank: DialRank, cuts: &mut u32) -> Next {
    let mut reader = match host.dial(inquiry.relay(), rank).await.map_err(|error| fault(&error)) {
        Ok(reader) => reader,
        Err(Cause::Busy) => {
            inquiry.fail(Cause::Busy);
            return Next::Redial { after_ms: REFUSED_MS };
        }
        Err(cause) => return inquiry.fail(cause),
    };
    let (connection, mut next) = (reader.connection.clone(), Next::Listen);
    inquiry.begin();
    let talk = async {
        while next == Next::Listen
            && inquiry.take_frames().into_iter().all(|it| connection.send(it))
        {
            connection.release();
            match reader.next().await? {
                Received::Frame(frame) => next = inquiry.receive(&frame),
                Received::List(_) => inquiry.note_signed_list(),
                Received::Arriving(_) => {}
            }
        }
        Ok(())
    };
    let ended = connection.run(talk).await;
    tracing::debug!(relay = ?inquiry.relay().key, ?ended, "inquiry ended");
    if next != Next::Listen {
        return next;
    }
    *cuts += 1;
    let end = inquiry.fail(Cause::Unreachable);
    if *cuts <= CUT_LINKS_MAX { Next::Redial { after_ms: 0 } } else { end }
}
