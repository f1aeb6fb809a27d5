//! Giving room back after rows were deleted, and erasing their bytes.
//!
//! One pass over the inner pages repacks the leaves that have grown loose. Another moves the pages
//! at the file's end into the free blocks before it. Then the file is cut, and the few free blocks
//! that are left become zeros. Each step is a checkpoint of its own, so a kill loses one at most.

use std::ops::ControlFlow;

use kinfold_core::DiskError;

use super::blocks::{BLOCK_BYTES, blocks_for};
use super::merge::Edit;
use super::page::Child;
use super::tree::{LARGE_BYTES, Tree};

/// A step rewrites or searches about this much.
const STEP_BYTES: usize = 4 << 20;
/// This many free blocks may stay inside the file.
const SPARE_BLOCKS: u32 = 64;
/// With more than this left at the end, rows went meanwhile, and both passes are made once more.
const LEFT_BLOCKS_MAX: u32 = 512;

/// How far the work has come.
#[derive(Default)]
pub(super) struct Tidying {
    is_repacked: bool,
    is_repeat: bool,
    /// The key from which this pass goes on.
    from: Vec<u8>,
}

struct Search<'a> {
    tree: &'a mut Tree,
    tidying: &'a Tidying,
    /// Pages that reach beyond this block move.
    end: u32,
    spent_bytes: usize,
    /// A key in each page that is to be rewritten.
    touched: Vec<Vec<u8>>,
}

impl Tree {
    /// Does one step, and says whether it was the last before [`Self::trim`].
    pub fn tidy(&mut self, tidying: &mut Tidying) -> Result<bool, DiskError> {
        let (root, space) = (self.root(), self.space()?);
        let end = if tidying.is_repacked { space.used_blocks() + SPARE_BLOCKS } else { u32::MAX };
        let root = root.filter(|_| !tidying.is_repacked || space.end() > end);
        let mut search = Search { tree: self, tidying, end, spent_bytes: 0, touched: Vec::new() };
        let stop = root.map(|root| search.visit(&root)).transpose()?;
        let touched = search.touched;
        if !touched.is_empty() {
            self.merge(Edit { touched: &touched, ..Edit::default() })?;
        }
        if let Some(ControlFlow::Break(from)) = stop {
            tidying.from = from;
            return Ok(false);
        }
        let (space, Tidying { is_repacked, is_repeat, .. }) =
            (self.space()?, std::mem::take(tidying));
        let is_done =
            is_repacked && (is_repeat || space.end() <= space.used_blocks() + LEFT_BLOCKS_MAX);
        (tidying.is_repacked, tidying.is_repeat) =
            (!is_repacked, !is_done && (is_repacked || is_repeat));
        Ok(is_done)
    }

    /// Cuts off the free blocks at the file's end, and fills the others with zeros. Nothing may
    /// have changed since the last checkpoint.
    pub fn trim(&mut self) -> Result<(), DiskError> {
        let mut end = 0;
        for used in self.space()?.extents() {
            for block in end..used.start {
                self.blocks.write_block(block, &[0; BLOCK_BYTES])?;
            }
            end = used.end;
        }
        self.blocks.truncate(end)?;
        self.blocks.sync()
    }
}

impl Search<'_> {
    /// Breaks with the key to go on from, once the step is full.
    fn visit(&mut self, top: &Child<'_>) -> Result<ControlFlow<Vec<u8>>, DiskError> {
        if top.address.end() > self.end {
            self.touch(top);
        }
        if top.height == 0 {
            return Ok(ControlFlow::Continue(()));
        }
        let page = self.tree.page(&top.address)?;
        self.spent_bytes += top.address.bytes as usize;
        let children = page.children_near(&self.tidying.from, top.height);
        let children = children.collect::<Result<Vec<_>, _>>()?;
        let repacks = !self.tidying.is_repacked && top.height == 1 && are_loose(&children);
        for child in &children {
            if self.spent_bytes >= STEP_BYTES {
                return Ok(ControlFlow::Break(child.first.to_vec()));
            }
            if repacks && (child.address.bytes as usize) < LARGE_BYTES {
                self.touch(child);
            } else if let stop @ ControlFlow::Break(_) = self.visit(child)? {
                return Ok(stop);
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    fn touch(&mut self, child: &Child<'_>) {
        self.spent_bytes += blocks_for(child.address.bytes as usize) as usize * BLOCK_BYTES;
        self.touched.push(child.first.to_vec());
    }
}

/// Whether `leaves` take over a sixth more than they hold. A merge packs them to within a seventh.
fn are_loose(leaves: &[Child<'_>]) -> bool {
    let sizes = || leaves.iter().map(|leaf| leaf.address.bytes as usize);
    let taken: usize = sizes().map(|bytes| bytes.next_multiple_of(BLOCK_BYTES)).sum();
    taken > sizes().sum::<usize>() * 7 / 6 + BLOCK_BYTES
}
