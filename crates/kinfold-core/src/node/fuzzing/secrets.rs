//! The target for what is sealed or wrapped: shares, key shares and wrapped keys.
//!
//! After its scene's number, an input has one byte that says where the rest goes as a plaintext.

use super::forger::rewrite;
use super::story::Scene;
use super::targets::{FRAME_END, for_each_scene, pick_scene, talk};
use super::{Target, story};
use crate::chain::Beginning;
use crate::crypto::{DataKey, Rng, Sealed};
use crate::ids::decode;
use crate::journal::Journal;
use crate::node::env::shares::{key_shares_context, share_context};
use crate::proposal::{Change, Motion};
use crate::roster::Deal;
use crate::rows::Table;
use crate::statement::{Body, Statement};
use crate::wire::Message;
use crate::{Node, Result, SeatKey};

/// A guardian's share of the current deal.
const SHARE: u8 = 0;
/// The keys that the current deal wraps.
const WRAPPED: u8 = 1;
/// The first key shares that reach a device in the scene. Higher numbers are the later ones.
const KEY_SHARES: u8 = 2;

/// Any plaintext from a dealer or guardian that has turned bad. None may make a phone fail.
pub const SECRETS: Target = Target {
    seeds: || {
        for_each_scene(1, |scene| {
            let true_input = |place| {
                scene.has_vault().then_some(())?;
                let (_, replaced) = play(scene, place, &[]).expect("the story plays");
                Some([&[place], &replaced?[..]].concat())
            };
            let of_deal = [SHARE, WRAPPED].into_iter().filter_map(true_input);
            of_deal.chain((KEY_SHARES..).map_while(true_input)).collect()
        })
    },
    run: |input| {
        if let Some((scene, [place, plain @ ..])) = pick_scene(input)
            && scene.has_vault()
        {
            play(scene, *place, plain).expect("a secret made the phone fail");
        }
    },
};

/// Plays a scene with `plain` in `place`. Returns the plaintext that was there, if any.
fn play(scene: &Scene, place: u8, plain: &[u8]) -> Result<(Node, Option<Vec<u8>>)> {
    let mut node = scene.open(&scene.disk.to_disk(), false)?;
    let mut frames = scene.frames.clone();
    let replaced = match place {
        _ if !node.env.vault.records().contains_key(&story().journal) => None,
        SHARE => change_deal(&mut node, plain, replace_share)?,
        WRAPPED => change_deal(&mut node, plain, replace_wrapped)?,
        _ => replace_key_shares(&node, &mut frames, place - KEY_SHARES, plain),
    };
    if replaced.is_some() {
        talk(scene, &mut node, &frames.join(FRAME_END))?;
    }
    Ok((node, replaced))
}

type Replace = fn(&mut Node, &mut Journal, &mut Deal, &[u8]) -> Option<Vec<u8>>;

/// Changes the stored deal, as if it had been committed so: a guardian opens only its own share.
fn change_deal(node: &mut Node, plain: &[u8], replace: Replace) -> Result<Option<Vec<u8>>> {
    node.with(story().journal, |node, journal| {
        if journal.root.chain == 0 {
            return Ok(None);
        }
        let dealt = journal.epoch.dealt;
        let mut beginning = journal.beginning(&mut node.env.rows, dealt)?;
        let deal = match &mut beginning {
            Beginning::Genesis(genesis) => &mut genesis.deal,
            Beginning::Commit(commit) => match &mut commit.proposal.motion {
                Motion::Change { change: Change::Deal { deal, .. }, .. } => deal,
                _ => panic!("epoch {dealt} began with no deal"),
            },
        };
        let replaced = replace(node, journal, deal, plain);
        node.env.rows.put(&journal.key(Table::Beginning).number(dealt), &beginning)?;
        node.owner().gather_keys(journal)?;
        Ok(replaced)
    })
}

fn replace_share(
    node: &mut Node,
    journal: &mut Journal,
    deal: &mut Deal,
    plain: &[u8],
) -> Option<Vec<u8>> {
    let (index, seat) =
        node.env.vault.record(journal.id).ok()?.guardian_in(&journal.epoch.circle)?;
    journal.root.local.checked = None;
    let context = share_context(journal.id, deal.group.public_key());
    reseal(&mut deal.shares[index], seat, &context, plain)
}

/// The device also forgets its data keys, so that it unwraps them again.
fn replace_wrapped(
    node: &mut Node,
    journal: &mut Journal,
    deal: &mut Deal,
    plain: &[u8],
) -> Option<Vec<u8>> {
    let row = journal.key(Table::WrapKey).number(journal.epoch.dealt);
    let stored: Vec<u8> = node.env.rows.get(&row).ok()??;
    let key: DataKey = decode(&node.env.vault.local_key().decrypt(&journal.id.0, &stored)?)?;
    let old = std::mem::replace(&mut deal.wrapped, key.encrypt(&journal.id.0, plain));
    for number in 0..=journal.epoch.dealt {
        node.env.rows.delete(&journal.key(Table::DataKey).number(number)).ok()?;
    }
    node.state.reader = Default::default();
    journal.root.local.keys = 0;
    key.decrypt(&journal.id.0, &old)
}

/// The next two guardians send none, so that a quorum needs this one.
fn replace_key_shares(
    node: &Node,
    frames: &mut [Vec<u8>],
    skipped: u8,
    plain: &[u8],
) -> Option<Vec<u8>> {
    let seats = &node.env.vault.record(story().journal).ok()?.seats;
    let (mut numbers, mut replaced) = (-i32::from(skipped).., None);
    for frame in frames {
        *frame = rewrite(frame, 0, |id, message| {
            if let Message::Statement(statement) = message
                && let Statement { author, epoch, body: Body::KeyShares { sealed, .. }, .. } =
                    statement
                && let Some((seat, sealed)) = sealed.iter_mut().find(|(to, _)| seats.contains(to))
            {
                let context = key_shares_context(id, *author, *epoch);
                match numbers.next() {
                    Some(0) => replaced = reseal(sealed, *seat, &context, plain),
                    Some(1 | 2) => drop(reseal(sealed, *seat, &context, &[])),
                    _ => {}
                }
            }
        });
    }
    replaced
}

/// Seals `plain` to `seat` in place of what was there, and returns that.
fn reseal(sealed: &mut Sealed, seat: SeatKey, context: &[u8], plain: &[u8]) -> Option<Vec<u8>> {
    let secret = story().forger.secret(seat);
    let old = secret.open(context, sealed)?.to_vec();
    *sealed = secret.seal_key().seal(&mut Rng::new([0; 32]), context, plain)?;
    Some(old)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_kind_of_plaintext_reaches_its_decoder() {
        let outcome = |scene, place, plain| {
            let (mut node, _) = play(scene, place, plain).unwrap();
            let local =
                |_: &mut Node, it: &mut Journal| Ok((it.root.local.keys, it.root.local.checked));
            node.with(story().journal, local).unwrap()
        };
        let seeds = (SECRETS.seeds)();
        for kind in [SHARE, WRAPPED, KEY_SHARES] {
            let mut inputs = seeds.iter().map(|seed| pick_scene(seed).unwrap());
            let matters = inputs.any(|(scene, rest)| {
                let (&place, plain) = rest.split_first().unwrap();
                place.min(KEY_SHARES) == kind
                    && outcome(scene, place, plain) != outcome(scene, place, &[])
            });
            assert!(matters, "{kind}");
        }
    }
}
