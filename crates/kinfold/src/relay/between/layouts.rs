//! Passing layouts on between relays that run, and taking the requests of commands.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use kinfold_core::PeerKey;
use kinfold_core::layout::{Kept, Layout, Post, Reply, Request};
use tokio::time::sleep;

use super::lanes::{Lane, Lanes};
use super::{Between, Context, View};
use crate::cells::Obedience;
use crate::cells::greeting::{Greeting, Purpose};
use crate::net::{Host, Reader};
use crate::relay::supervisor::Stop;
use crate::{Error, Result};

/// How often a relay compares layouts with one to which it has no link.
const ASK_EVERY: Duration = Duration::from_secs(2);
/// How often it tries again to save a layout.
const SAVE_EVERY: Duration = Duration::from_secs(1);

/// The relay of `layout` whose own key is `key`.
pub fn post_in(layout: &Layout, key: PeerKey) -> Result<Post> {
    let number = layout.number();
    let absent = || match layout.plan().retired.iter().find(|it| it.key == key) {
        Some(it) => format!(
            "relay {} has been replaced or removed, as layout {number} says, and must never run again",
            it.name
        ),
        None => format!("layout {number} has no relay with the key in `cells.own_key_file`"),
    };
    layout.relay_with(key).cloned().ok_or_else(|| Error::Refused(absent()))
}

impl Between {
    fn meet(&self, layout: &Layout) {
        self.met.send_if_modified(|met| {
            layout.is_later_than(met).then(|| *met = layout.clone()).is_some()
        });
    }

    /// Returns once it has met a later layout than this. No round may end under this one from then on.
    pub(super) async fn until_outdated(&self, layout: &Layout) -> io::Error {
        self.met.subscribe().wait_for(|met| met.is_later_than(layout)).await.ok();
        let number = self.met.borrow().number();
        io::Error::other(format!("this relay has yet to save layout {number}"))
    }
}

impl Context {
    /// Fails unless both greetings have the same layout. The side with the later one first shows it to the other.
    pub(super) async fn agree(
        &self,
        (layout, theirs): (&Layout, Greeting),
        reader: &mut Reader,
    ) -> io::Result<()> {
        if layout.number() > theirs.layout_number {
            reader.connection.send_now(postcard::to_stdvec(layout).map_err(io::Error::other)?);
            reader.connection.flushed().await;
            // A hang-up might overtake it.
            reader.next_frame().await.ok();
        } else if layout.number() < theirs.layout_number {
            let later: Layout =
                postcard::from_bytes(&reader.next_frame().await?).map_err(io::Error::other)?;
            self.between.meet(&later);
            self.change_kept(|_| {}).await?;
        }
        Greeting::new(theirs.purpose, layout).agree_with(theirs)
    }

    /// Nobody dials a relay that has been replaced, or whose address has changed while it was away. And one that has
    /// missed the layout which added this relay drops it as a stranger, but knows the service's key.
    pub(super) async fn keep_asking(self, lane: Arc<Lane>) {
        let Self { service, between, host, .. } = &self;
        while between.view_with(&lane).is_some() {
            if lane.is_down() && !between.post.dials(&lane.relay) {
                self.compare_layouts(host, &lane.relay).await.ok();
            }
            sleep(ASK_EVERY).await;
            if lane.is_down() && between.view_with(&lane).is_some() {
                let host =
                    Host::new(&between.settings, service.credentials.clone(), &service.killed);
                self.compare_layouts(&host, &lane.relay).await.ok();
            }
        }
    }

    async fn compare_layouts(&self, host: &Arc<Host>, relay: &Post) -> io::Result<()> {
        let (layout, mut reader) = (self.between.layout(), host.dial_relay(relay).await?);
        let connection = reader.connection.clone();
        let ask = async {
            let theirs = Greeting::new(Purpose::Layout, &layout).exchange(&mut reader).await?;
            self.agree((&layout, theirs), &mut reader).await
        };
        connection.run(ask).await
    }

    /// Takes a layout that could not be saved, though nobody may show it again.
    pub(super) async fn keep_saving(self) {
        loop {
            self.between.until_outdated(&self.between.layout()).await;
            sleep(SAVE_EVERY).await;
            self.change_kept(|_| {}).await.ok();
        }
    }

    /// Replies to one request, and waits until the command hangs up.
    pub(super) async fn obey(&self, mut reader: Reader) -> io::Result<Infallible> {
        let request: Request = serde_json::from_slice(&reader.next_frame().await?)?;
        self.between.meet(&request.layout);
        let kept = match self.change_kept(move |kept| kept.obey(&request)).await {
            Ok(kept) => kept,
            Err(error) => {
                let failure = error.to_string();
                return super::tell_operator(reader, &Obedience::Failed { failure }).await;
            }
        };
        let figures = self.opening.mailboxes.cell_figures(self.service.clock.now());
        let bucket = self.service.bucket.as_ref().zip(self.between.post.cell);
        let has_word = bucket.and_then(|(it, cell)| it.client.has_word_of_move(&kept.layout, cell));
        super::tell_operator(reader, &Obedience::Done(Reply { kept, figures, has_word }.into()))
            .await
    }

    /// Returns once the result is synced, and the relay works under the highest layout that it has met.
    async fn change_kept(
        &self,
        change: impl FnOnce(&mut Kept) + Send + 'static,
    ) -> io::Result<Kept> {
        let context = self.clone();
        let work = move || {
            let Self { service, between, opening, .. } = &context;
            let mut kept = between.kept.lock();
            let mut next = kept.clone();
            next.meet(&between.met.borrow());
            change(&mut next);
            let save = || between.files.save(&next);
            // A further cell is the way out of a full disk.
            let again = |_| opening.mailboxes.spend_reserve().and_then(|()| save());
            let saved = if next == *kept { Ok(()) } else { save().or_else(again) };
            let dismiss = |error: &Error| drop(service.stop.send(Stop::Dismissed(error.clone())));
            let post = post_in(&next.layout, between.post.key).inspect_err(dismiss)?;
            saved?;
            *kept = next.clone();
            context.adopt(&next.layout, &post);
            Ok(next)
        };
        self.service.waits.spawn(work).await?.map_err(|error: Error| {
            tracing::error!(%error, "cannot take a layout, or a command's lock");
            io::Error::other(error.to_string())
        })
    }

    fn adopt(&self, layout: &Layout, post: &Post) {
        let (Self { service, between, opening, .. }, last) = (self, self.between.view());
        if !layout.is_later_than(&last.layout) {
            return;
        }
        let (layout, lanes) =
            (Arc::new(layout.clone()), Lanes::new(layout, post, Some(&last.lanes)));
        opening.forwarder.iter().for_each(|it| it.adopt(&layout, service.clock.now()));
        tracing::info!(number = layout.number(), "new layout");
        let view = Arc::new(View { layout, lanes });
        *between.view.write() = view.clone();
        view.lanes.all().filter(|lane| !last.lanes.has(lane)).for_each(|lane| self.watch(lane));
    }
}
