//! Making a service's keys, its layout and a folder for each relay.
//!
//! Each file is written whole or not at all, and a key before anything that names it. So a run that was killed is
//! finished by the next.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::Path;

use kinfold_core::crypto::SigningSecret;
use kinfold_core::layout::{Command, Goal, Layout, Post, Staffing};
use kinfold_core::{Cell, Hash, PeerKey};

use super::{
    DescribedRelay, Description, LAYOUT, LAYOUT_KEY, NEW_CELL, OWN_KEY, Operator, SERVICE_KEY,
    SETTINGS, UNFINISHED, load_layout, merge_settings, save_layout,
};
use crate::files::{self, cannot, open_key_file};
use crate::{Error, RelayOptions, Result};

const SETTINGS_HEADING: &str =
    "# `kinfold service init` writes this file anew from the service's description.\n";
const NEW_CELL_TEXT: &str =
    "This relay's cell has never held anything. The relay deletes this file at its first start.\n";
const UNFINISHED_TEXT: &str =
    "The relays may have a later layout than this folder. Run `kinfold service init` again.\n";

impl Description {
    /// Writes the service's keys and layout into `folder`, and a folder of each relay's name with all that this relay
    /// needs. It keeps the keys that are there, and blocks.
    ///
    /// If the relays have changed since an earlier run, it first gives those that run a new layout.
    pub fn init(&self, folder: &Path) -> Result<Layout> {
        self.init_after_loss(folder, BTreeSet::new(), |_| {})
    }

    /// The same, but the partitions of the `lost` cells get a new generation, and any of their relays may be replaced
    /// at once. It tells `progress` what it waits for.
    pub fn init_after_loss(
        &self,
        folder: &Path,
        lost: BTreeSet<Cell>,
        progress: impl FnMut(&str) + Send,
    ) -> Result<Layout> {
        let settings = self.check()?;
        let lock = fs::create_dir_all(folder).and_then(|()| File::open(folder));
        let _only = lock
            .and_then(|it| it.lock().map(|()| it))
            .map_err(cannot(format!("open {}", folder.display())))?;
        let (secret, last) = self.open_service(folder)?;
        let last = last.map(|it| self.unless_outdated(folder, it)).transpose()?;
        let keys = self.relays.iter().map(|relay| own_key(folder, relay, last.as_ref()));
        let mut plan = self.plan(keys.collect::<Result<Vec<_>>>()?);
        // A layout knows each site by its place, and the description only by its name.
        let sites = last.iter().flat_map(|it| &it.plan().sites);
        if BTreeSet::from_iter(sites.clone()) == BTreeSet::from_iter(&plan.sites) {
            plan.sites = sites.cloned().collect();
        }
        let unfinished = folder.join(UNFINISHED);
        let layout = match last.clone() {
            None => {
                let signer = open_key_file(&folder.join(LAYOUT_KEY))?;
                let first = Layout::sign(1, plan.clone(), PeerKey(secret.public()), &signer)?;
                Staffing { sites: plan.sites, relays: plan.relays, lost }.first(first, &signer)?
            }
            Some(last)
                if lost.is_empty()
                    && !unfinished.exists()
                    && (&plan.sites, &plan.relays) == (&last.plan().sites, &last.plan().relays) =>
            {
                last
            }
            Some(layout) => {
                let known = BTreeSet::from_iter(
                    layout.plan().relays.iter().chain(&plan.relays).map(|it| it.key),
                );
                // A run that was killed may have added relays which only the others' layout has.
                let known = Some(known).filter(|_| !unfinished.exists());
                let goal = Goal::Staff(Staffing { sites: plan.sites, relays: plan.relays, lost });
                let secret = SigningSecret::from_bytes(secret.to_bytes());
                let operator = Operator { secret, layout, layout_file: folder.join(LAYOUT) };
                // From its first note on, a change can take effect though this run fails.
                let keep = |command: &Command| {
                    let request = command.request();
                    known.iter().try_for_each(|it| require_known(&request.layout, it))?;
                    request.change.map_or(Ok(()), |_| files::replace(&unfinished, UNFINISHED_TEXT))
                };
                block_on(|| operator.run(goal, progress, keep))?
            }
        };
        // Before the layout is saved, or the next run would wait for relays that have no folder yet.
        if unfinished.exists() {
            let cannot = cannot(format!("remove {}", unfinished.display()));
            fs::remove_file(&unfinished).map_err(cannot)?;
        }
        // Only now, since a new relay must not start before its twins have this layout.
        let is_new = |cell| last.as_ref().is_none_or(|it| !it.cells().contains(&cell));
        for relay in self.relays.iter().filter(|relay| relay.cell.is_some_and(is_new)) {
            files::replace(&folder.join(&relay.name).join(NEW_CELL), NEW_CELL_TEXT)?;
        }
        save_layout(&folder.join(LAYOUT), &layout)?;
        for (relay, settings) in self.relays.iter().zip(settings) {
            let folder = folder.join(&relay.name);
            files::copy_key(&secret, &folder.join(SERVICE_KEY))?;
            save_layout(&folder.join(LAYOUT), &layout)?;
            files::replace(&folder.join(SETTINGS), &settings)?;
        }
        Ok(layout)
    }

    /// The relays' own layout, if that has a relay for which `last` would have this make a second key.
    fn unless_outdated(&self, folder: &Path, last: Layout) -> Result<Layout> {
        let has = |layout: &Layout, name| layout.relays().iter().any(|it| it.name == name);
        let names = self.relays.iter().map(|it| it.name.as_str());
        let keyless = Vec::from_iter(
            names.filter(|name| !has(&last, *name) && !folder.join(name).join(OWN_KEY).exists()),
        );
        if keyless.is_empty() {
            return Ok(last);
        }
        let secret = open_key_file(&folder.join(SERVICE_KEY))?;
        let mut operator =
            Operator { secret, layout: last.clone(), layout_file: folder.join(LAYOUT) };
        operator.follow(&block_on(|| async { Ok(operator.status().await) })?);
        let is_outdated = keyless.into_iter().any(|name| has(&operator.layout, name));
        Ok(if is_outdated { operator.layout } else { last })
    }

    /// Finds every mistake that needs no file, and returns each relay's settings.
    fn check(&self) -> Result<Vec<String>> {
        let stand_ins = (0u32..).map(|index| PeerKey(Hash::of("stand-in", &index).0));
        let layout = Layout::sign(
            1,
            self.plan(stand_ins),
            PeerKey::default(),
            &SigningSecret::from_bytes([0; 32]),
        )?;
        let settings = |(relay, post): (&DescribedRelay, &Post)| {
            self.settings_of(relay, post).map_err(|error| {
                Error::Invalid(format!("the settings of relay {}: {error}", relay.name))
            })
        };
        let (texts, issuers): (Vec<_>, Vec<_>) =
            self.relays.iter().zip(layout.relays()).map(settings).collect::<Result<_>>()?;
        // Only the relay that holds a journal looks at its pass, whichever its phone has dialled.
        match issuers.iter().position(|it| *it != issuers[0]) {
            None => Ok(texts),
            Some(odd) => Err(Error::Invalid(format!(
                "relays {} and {} would admit different journals: give all relays the same `operator`, \
                 `pass_key` and `admission`, under `[settings]`",
                self.relays[0].name, self.relays[odd].name
            ))),
        }
    }

    /// With the keys whose passes it requires.
    fn settings_of(
        &self,
        relay: &DescribedRelay,
        post: &Post,
    ) -> Result<(String, BTreeSet<PeerKey>)> {
        let mut table = toml::toml! {
            key_file = SERVICE_KEY
            [cells]
            layout_file = LAYOUT
            own_key_file = OWN_KEY
        };
        merge_settings(&mut table, self.settings.clone());
        merge_settings(&mut table, relay.settings.clone());
        let read = |table: &toml::Table| -> Result<_> {
            let text = SETTINGS_HEADING.to_owned() + &files::to_toml(table)?;
            let options = RelayOptions::parse(Path::new(SETTINGS), &text)?;
            options.pass_issuer()?;
            let listen = options.cells.as_ref().map(|cells| cells.listen_for(post, &options));
            let issuers = options.pass_issuers_in_service(listen.unwrap_or(Ok(options.listen))?);
            Ok(issuers.map(|issuers| (text, issuers)))
        };
        // Its port for phones is private. It cannot tell whether the others' are, but all are checked to agree.
        read(&table)?.or_else(|_| {
            table.insert("admission".into(), "open".into());
            read(&table)?
        })
    }

    /// The service's key, and the operator's layout. Without one, it is the newest in any relay's folder.
    fn open_service(&self, folder: &Path) -> Result<(SigningSecret, Option<Layout>)> {
        let folders = self.relays.iter().map(|it| folder.join(&it.name)).chain([folder.into()]);
        let mut paths = Vec::from_iter(folders.map(|it| it.join(LAYOUT)).filter(|it| it.exists()));
        paths.retain(|it| *it == folder.join(LAYOUT) || !folder.join(LAYOUT).exists());
        let key_file = folder.join(SERVICE_KEY);
        if !paths.is_empty() && !key_file.exists() {
            return Err(Error::Invalid(format!(
                "{} is missing: put it back from any relay, since phones know the service by it",
                key_file.display()
            )));
        }
        // A first run that was killed has made the relays' keys before this one.
        let has_own_key = |it: &DescribedRelay| folder.join(&it.name).join(OWN_KEY).exists();
        if paths.is_empty()
            && folder.join(LAYOUT_KEY).exists()
            && !self.relays.iter().all(has_own_key)
        {
            return Err(Error::Invalid(format!(
                "{} is missing: put it back from any relay, or this would make a second service with the same key",
                folder.join(LAYOUT).display()
            )));
        }
        let secret = open_key_file(&key_file)?;
        let layouts = paths.iter().map(|path| load_layout(path, PeerKey(secret.public())));
        let newest = layouts.collect::<Result<Vec<_>>>()?.into_iter().max_by_key(Layout::number);
        Ok((secret, newest))
    }
}

/// An old copy of the operator's folder would remove each relay that has been added since.
fn require_known(present: &Layout, known: &BTreeSet<PeerKey>) -> Result<()> {
    match present.relays().iter().find(|it| !known.contains(&it.key)) {
        None => Ok(()),
        Some(Post { name, .. }) => Err(Error::Refused(format!(
            "the service has a relay {name} that this folder has never heard of, and this would remove it. Copy \
             {LAYOUT} from a relay that runs, and describe every relay of it that is to stay"
        ))),
    }
}

/// A relay that the layout has keeps its key, though the secret may by now be on that relay alone.
fn own_key(folder: &Path, relay: &DescribedRelay, last: Option<&Layout>) -> Result<PeerKey> {
    let path = folder.join(&relay.name).join(OWN_KEY);
    let listed = last.and_then(|it| it.relays().iter().find(|post| post.name == relay.name));
    if let Some(post) = listed.filter(|_| !path.exists()) {
        return Ok(post.key);
    }
    let key = PeerKey(open_key_file(&path)?.public());
    match listed.is_none_or(|post| post.key == key) {
        true => Ok(key),
        false => Err(Error::Invalid(format!(
            "{} is not the key that the layout has for {}",
            path.display(),
            relay.name
        ))),
    }
}

/// On a thread of its own, since the caller may be a runtime's.
pub(super) fn block_on<T: Send, F: Future<Output = Result<T>>>(
    start: impl FnOnce() -> F + Send,
) -> Result<T> {
    let run = || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        runtime.map_err(cannot("start a runtime"))?.block_on(start())
    };
    std::thread::scope(|scope| scope.spawn(run).join())
        .unwrap_or_else(|it| std::panic::resume_unwind(it))
}
