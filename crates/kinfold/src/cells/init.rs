//! Making a service's keys, its layout and a folder for each relay.
//!
//! Each file is written whole or not at all, and a key before anything that names it. So a run that was killed is
//! finished by the next.

use std::fs::{self, File};
use std::path::Path;

use kinfold_core::crypto::SigningSecret;
use kinfold_core::layout::{Layout, Plan, Post};
use kinfold_core::{Hash, PeerKey};

use super::{
    DescribedRelay, Description, LAYOUT, NEW_CELL, OWN_KEY, SERVICE_KEY, SETTINGS, load_layout,
    merge_settings,
};
use crate::files::{self, cannot, open_key_file};
use crate::{Error, RelayOptions, Result};

const LAYOUT_HEADING: &str =
    "# `kinfold service` has signed this file. Any change makes it void.\n";
const SETTINGS_HEADING: &str =
    "# `kinfold service init` writes this file anew from the service's description.\n";
const NEW_CELL_TEXT: &str =
    "This relay's cell has never held anything. The relay deletes this file at its first start.\n";

impl Description {
    /// Writes the service's key and layout into `folder`, and a folder of each relay's name with all that this relay
    /// needs. It keeps the keys that are there, and blocks.
    ///
    /// If the description has changed since an earlier run, the layout gets the next number.
    pub fn init(&self, folder: &Path) -> Result<Layout> {
        let settings = self.check()?;
        let lock = fs::create_dir_all(folder).and_then(|()| File::open(folder));
        let _only = lock
            .and_then(|it| it.lock().map(|()| it))
            .map_err(cannot(format!("open {}", folder.display())))?;
        let (secret, last) = self.open_service(folder)?;
        let keys = self.relays.iter().map(|relay| own_key(folder, relay, last.as_ref()));
        let plan = self.plan(keys.collect::<Result<Vec<_>>>()?);
        let layout = match last {
            None => {
                for relay in self.relays.iter().filter(|relay| relay.cell.is_some()) {
                    files::replace(&folder.join(&relay.name).join(NEW_CELL), NEW_CELL_TEXT)?;
                }
                Layout::sign(1, plan, &secret)?
            }
            Some(last) => follow(last, plan, &secret)?,
        };
        let text = LAYOUT_HEADING.to_owned() + &files::to_toml(&layout)?;
        files::replace(&folder.join(LAYOUT), &text)?;
        for (relay, settings) in self.relays.iter().zip(settings) {
            let folder = folder.join(&relay.name);
            files::copy_key(&secret, &folder.join(SERVICE_KEY))?;
            files::replace(&folder.join(LAYOUT), &text)?;
            files::replace(&folder.join(SETTINGS), &settings)?;
        }
        Ok(layout)
    }

    /// Finds every mistake that needs no file, and returns each relay's settings.
    fn check(&self) -> Result<Vec<String>> {
        let stand_ins = (0u32..).map(|index| PeerKey(Hash::of("stand-in", &index).0));
        let layout = Layout::sign(1, self.plan(stand_ins), &SigningSecret::from_bytes([0; 32]))?;
        let settings = |(relay, post): (&DescribedRelay, &Post)| {
            self.settings_of(relay, post).map_err(|error| {
                Error::Invalid(format!("the settings of relay {}: {error}", relay.name))
            })
        };
        self.relays.iter().zip(layout.relays()).map(settings).collect()
    }

    fn settings_of(&self, relay: &DescribedRelay, post: &Post) -> Result<String> {
        let mut table = toml::toml! {
            key_file = SERVICE_KEY
            [cells]
            layout_file = LAYOUT
            own_key_file = OWN_KEY
        };
        merge_settings(&mut table, self.settings.clone());
        merge_settings(&mut table, relay.settings.clone());
        let text = SETTINGS_HEADING.to_owned() + &files::to_toml(&table)?;
        let options = RelayOptions::parse(Path::new(SETTINGS), &text)?;
        options.pass_issuer()?;
        options.cells.as_ref().map(|cells| cells.listen_for(post, &options)).transpose()?;
        Ok(text)
    }

    /// The service's key, and the newest layout that an earlier run has left in any folder.
    fn open_service(&self, folder: &Path) -> Result<(SigningSecret, Option<Layout>)> {
        let folders = self.relays.iter().map(|it| folder.join(&it.name)).chain([folder.into()]);
        let paths = Vec::from_iter(folders.map(|it| it.join(LAYOUT)).filter(|it| it.exists()));
        let key_file = folder.join(SERVICE_KEY);
        if !paths.is_empty() && !key_file.exists() {
            return Err(Error::Invalid(format!(
                "{} is missing: put it back from any relay, since phones know the service by it",
                key_file.display()
            )));
        }
        let secret = open_key_file(&key_file)?;
        let layouts = paths.iter().map(|path| load_layout(path, PeerKey(secret.public())));
        let newest = layouts.collect::<Result<Vec<_>>>()?.into_iter().max_by_key(Layout::number);
        Ok((secret, newest))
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

/// The layout that follows `last`, or that one if nothing has changed.
///
/// Each cell must keep its relays. Then any two relays that work together under either layout include one of any
/// other two, so the relays may restart with it one by one.
fn follow(last: Layout, plan: Plan, secret: &SigningSecret) -> Result<Layout> {
    let plan = Plan { holdings: last.plan().holdings.clone(), ..plan };
    if plan == *last.plan() {
        return Ok(last);
    }
    let next = Layout::sign(last.number() + 1, plan, secret)?;
    for (one, other) in [(&last, &next), (&next, &last)] {
        let has_changed = |post: &&Post| {
            let same = post.cell.map(|cell| other.relay_of(cell, post.site));
            same.is_some_and(|it| it.is_none_or(|it| it.key != post.key))
        };
        if let Some(Post { name, .. }) = one.relays().iter().find(has_changed) {
            return Err(Error::Refused(format!(
                "relay {name} would join or leave a cell, and a service's cells cannot change yet"
            )));
        }
    }
    Ok(next)
}
