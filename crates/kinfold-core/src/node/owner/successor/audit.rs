//! The proof that all is copied: a pass that looks at every value, and writes nothing (R20).

use serde::{Deserialize, Serialize};

use super::{Copied, Copying, Stage};
use crate::journal::Journal;
use crate::node::Owner;
use crate::{Head, Result};

/// What a successor lacks of the former journal that this phone holds.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(in crate::node) struct Audit {
    /// `succeed` has something to do.
    pub has_uncopied: bool,
    /// That includes a firm value that the marks cover.
    pub misses_value: bool,
    /// The facts that account for the rest. It is safe once those are settled.
    pub grounds: Vec<Head>,
}

impl Owner<'_> {
    /// Unless it is `afresh`, it relies on a whole [look](super::look).
    pub(in crate::node) fn audit(
        &mut self,
        former: &mut Journal,
        successor: &mut Journal,
        copied: Copied,
        afresh: bool,
    ) -> Result<Audit> {
        self.open_former(former)?;
        let mut pass = self.begin_pass(former, successor, Some(copied))?;
        if !afresh {
            self.narrow(former, successor, &mut pass)?;
        }
        self.copying(former, successor, &mut pass, |copying| copying.audit())
    }
}

impl Copying<'_, '_> {
    fn audit(&mut self) -> Result<Audit> {
        let mut audit = Audit::default();
        while let Some((stage, key, versions)) = self.next_key()? {
            if stage == Stage::Wards {
                continue;
            }
            let plan = self.plan(&key, versions)?;
            for source in plan.values.iter().chain(&plan.doubted) {
                audit.has_uncopied = true;
                audit.misses_value |= self.is_covered(&source.version.save)?;
            }
            audit.has_uncopied |= !plan.orphans.is_empty()
                || plan.outdated.iter().any(|it| !self.pass.lists.has_replaced(*it));
        }
        self.visit_uninherited(|_, _, _| {
            audit.has_uncopied = true;
            Ok(())
        })?;
        audit.grounds = self.successor.heads(&mut self.owner.env.rows, &self.pass.relied)?;
        Ok(audit)
    }
}
