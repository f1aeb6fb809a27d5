//! What a relay does with the letters of others.

use super::super::{Event, Note};
use super::Turn;
use super::copy::{Copy, Print};
use super::wire::{Letter, Tiding};
use crate::{PeerKey, Result};

impl Turn<'_> {
    /// A letter that it cannot read is dropped with the rest of its frame.
    pub(super) fn read_letters(&mut self) -> Result<()> {
        self.give_up_late_looks();
        for (far, frame) in self.shared.couriers.take() {
            let mut rest = &frame[..];
            while let Ok((letter, after)) = postcard::take_from_bytes(rest) {
                rest = after;
                match self.twins.contains(&far) {
                    true => self.on_twins_letter(far, letter)?,
                    false => self.on_other_cells_letter(far, letter)?,
                }
            }
        }
        Ok(())
    }

    fn on_twins_letter(&mut self, twin: PeerKey, letter: Letter) -> Result<()> {
        let (shared, now_ms) = (&mut *self.shared, self.now.monotonic_ms);
        match letter {
            Letter::Hello(readings) => {
                let site = shared.layout.relay_with(twin).map(|post| post.site);
                site.inspect(|site| shared.clock.hear(*site, readings, now_ms));
            }
            Letter::Copy { phone, replaces, copy } => {
                self.on_copy((twin, phone), &replaces, *copy)?
            }
            Letter::Has { phone, print } => match self.shelf.copy(phone)?.clone() {
                own if own.print() == print => {
                    self.send(twin, &Letter::Holds { phone, print, is_equal: true })
                }
                own => {
                    self.send(twin, &Letter::Copy { phone, replaces: Vec::new(), copy: own.into() })
                }
            },
            Letter::Holds { phone, print, is_equal: true } => self.on_holds(phone, print),
            Letter::Claim { phone, claim } => {
                shared.claims.learn(phone, &[claim], now_ms);
                let (claims, blind_ms) =
                    (shared.claims.of(phone, now_ms), shared.sight.blind_ms(phone, now_ms));
                self.send(twin, &Letter::Claims { phone, id: claim.id, claims, blind_ms });
            }
            Letter::Claims { phone, id, claims, blind_ms } => {
                self.on_claims((twin, phone), id, &claims, blind_ms)
            }
            Letter::Settle { phone, claim } => shared.claims.settle(phone, claim, now_ms),
            Letter::Recall { page, last } => {
                let answer = shared.sight.answer(&shared.claims, page, last, now_ms);
                self.send(twin, &answer);
            }
            Letter::Recalled { page, claims, blind_ms } => {
                claims.iter().for_each(|(phone, it)| shared.claims.learn(*phone, it, now_ms));
                if shared.sight.take((twin, page), &claims, &blind_ms, now_ms) {
                    self.recall(twin);
                }
            }
            Letter::Holds { .. } | Letter::Notes { .. } | Letter::Noted { .. } => {}
        }
        Ok(())
    }

    fn on_other_cells_letter(&mut self, far: PeerKey, letter: Letter) -> Result<()> {
        match letter {
            Letter::Notes { phone, look, notes } if self.is_home(phone) => {
                self.on_notes((far, phone), look, notes)
            }
            Letter::Noted { phone, look } => self.on_noted(phone, look),
            Letter::Copy { phone, copy, .. } => self.on_copy((far, phone), &[], *copy)?,
            Letter::Holds { phone, print, .. } if !self.keeps(phone) => {
                self.on_handed_over((far, phone), print)?
            }
            _ => {}
        }
        Ok(())
    }

    fn on_notes(&mut self, (far, phone): (PeerKey, PeerKey), look: u64, notes: Vec<(Tiding, u64)>) {
        let now_ms = self.now.monotonic_ms;
        let is_awaited = notes.iter().any(|it| matches!(it.0, Tiding::Wanted { .. }));
        for (tiding, ago_ms) in notes {
            let at_ms = now_ms.saturating_sub(ago_ms);
            self.plan.hold(Note { phone, at_ms, event: tiding.event(at_ms) });
        }
        if is_awaited {
            self.plan.hold(Note { phone, at_ms: now_ms, event: Event::PassedOn { far, look } });
        }
    }

    fn on_copy(
        &mut self,
        (far, phone): (PeerKey, PeerKey),
        replaces: &[Print],
        theirs: Copy,
    ) -> Result<()> {
        if !self.keeps(phone) {
            return Ok(());
        }
        let own = self.shelf.copy(phone)?;
        let (before, print) = (own.print(), theirs.print());
        let follows = replaces.contains(&before);
        *own = if follows { theirs } else { own.join(&theirs) };
        let (after, copy) = (own.print(), Box::new(own.clone()));
        self.send(far, &Letter::Holds { phone, print, is_equal: after == print });
        if after != before {
            self.fail(phone);
        }
        let quiet_ms = self.quiet_ms(phone);
        // Only a conflict puts a look off, or a twin that writes often would starve it.
        if !follows && before != print {
            self.plan.put_off(phone, quiet_ms);
        } else if after != before {
            self.plan.look_again(phone, quiet_ms);
        }
        let letter = Letter::Copy { phone, replaces: vec![before, print], copy };
        if after != before && after != print {
            self.send_twins(&letter);
        } else if after != print && self.twins.contains(&far) {
            self.send(far, &letter);
        }
        Ok(())
    }

    /// A record goes once two relays of its new cell have it.
    fn on_handed_over(&mut self, (far, phone): (PeerKey, PeerKey), print: Print) -> Result<()> {
        let own = self.shelf.copy(phone)?;
        if own.print() == print
            && let Some((known, first)) = self.shared.handed.insert(phone, (print, far))
            && known == print
            && first != far
        {
            self.shared.handed.remove(&phone);
            *own = Copy::default();
            // It shows whether that was the last.
            self.plan.round.hurry();
        }
        Ok(())
    }

    /// Whether the phone's record belongs in this cell, or soon will.
    pub(super) fn keeps(&self, phone: PeerKey) -> bool {
        self.is_home(phone) || super::next_cell(&self.shared.layout, phone) == self.own.cell
    }
}
