//! Where a guardian's proofs lie: each in a statement of its own, or several in a bundle.
//!
//! A bundle saves signatures and changes no proof. Each still answers one device's own challenge,
//! since a device can date no other (journal/one-challenge-a-day.md).

use serde::{Deserialize, Serialize};

use super::Journal;
use crate::crypto::SealKey;
use crate::crypto::threshold::Partial;
use crate::rows::Rows;
use crate::statement::{Body, Holds, Kind, Letter, Slot, Topic};
use crate::{Hash, Result, Role, SeatKey};

/// One guardian's proofs to several devices.
#[derive(Default, Serialize, Deserialize)]
struct Bundle {
    /// Proofs that were made together name the same, which is written once.
    holds: Vec<Holds>,
    proofs: Vec<Bundled>,
}

/// A [`Body::Proof`], with the place of its `holds` in the bundle.
#[derive(Serialize, Deserialize)]
struct Bundled {
    device: SeatKey,
    nonce: Hash,
    digest: Option<Hash>,
    share: Partial,
    seal: SealKey,
    holds: usize,
}

impl Letter for Bundle {
    const TOPIC: Topic = Topic(13);
    const AUTHORS: &[Role] = &[Role::Guardian];
}

impl Journal {
    /// The last proof of `guardian` to `device`.
    pub fn proof(
        &self,
        rows: &mut Rows,
        guardian: SeatKey,
        device: SeatKey,
    ) -> Result<Option<Body>> {
        if let Some(proof) = self.bundled_proof(rows, guardian, device)? {
            return Ok(Some(proof));
        }
        Ok(self.statement(rows, Slot::of_proof(guardian, device))?.map(|said| said.body))
    }

    /// Changes whenever a proof does.
    pub fn sum_of_proofs(&self) -> u64 {
        let kinds = [Kind::Proof, Kind::Envelope(Bundle::TOPIC)];
        let proofs = self.root.recent.iter().filter(|item| kinds.contains(&item.slot.kind));
        proofs.map(|item| item.id).fold(0, u64::wrapping_add)
    }

    /// One statement for the `new` proofs of `guardian`, if it fits and most of it is new.
    ///
    /// It replaces the last bundle, so it repeats the proofs that lie only there.
    pub fn bundle(&self, rows: &mut Rows, guardian: SeatKey, new: &[Body]) -> Result<Option<Body>> {
        if new.len() < 2 {
            return Ok(None);
        }
        let mut bundle = Bundle::default();
        for proof in new {
            bundle.add(proof.clone());
        }
        for device in self.epoch.devices.iter().map(|device| device.seat.key) {
            if bundle.proofs.iter().all(|proof| proof.device != device)
                && let Some(proof) = self.bundled_proof(rows, guardian, device)?
            {
                bundle.add(proof);
            }
        }
        let body = bundle.body();
        let fits = matches!(&body, Body::Envelope(it) if it.fits(&self.epoch, Role::Guardian));
        Ok((fits && bundle.proofs.len() < 2 * new.len()).then_some(body))
    }

    /// The proof to `device` in the bundle of `guardian`, unless a later one stands alone.
    fn bundled_proof(
        &self,
        rows: &mut Rows,
        guardian: SeatKey,
        device: SeatKey,
    ) -> Result<Option<Body>> {
        let alone = self.item(rows, Slot::of_proof(guardian, device))?;
        let bundled = self.item(rows, Bundle::TOPIC.slot(guardian, None))?;
        if bundled.map(|it| it.version) <= alone.map(|it| it.version) {
            return Ok(None);
        }
        Ok(self.letter::<Bundle>(rows, guardian, None)?.and_then(|it| it.into_proof(device)))
    }
}

impl Bundle {
    fn add(&mut self, proof: Body) {
        let Body::Proof { device, nonce, digest, share, seal, holds } = proof else { return };
        let place = self.holds.iter().position(|it| *it == holds).unwrap_or_else(|| {
            self.holds.push(holds);
            self.holds.len() - 1
        });
        self.proofs.push(Bundled { device, nonce, digest, share, seal, holds: place });
    }

    fn into_proof(self, device: SeatKey) -> Option<Body> {
        let Bundled { nonce, digest, share, seal, holds, .. } =
            self.proofs.into_iter().find(|proof| proof.device == device)?;
        let holds = self.holds.into_iter().nth(holds)?;
        Some(Body::Proof { device, nonce, digest, share, seal, holds })
    }
}
