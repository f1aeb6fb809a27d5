//! Changing the tree: one pass from left to right, which keeps the pages that no change touches and
//! packs the entries of the others into new ones.

use std::collections::{BTreeMap, btree_map};
use std::iter::Peekable;

use kinfold_core::DiskError;

use super::blocks::{Address, BLOCK_BYTES};
use super::changes::{Changes, Key};
use super::page::{Child, malformed, put_bytes, take_bytes, take_entry};
use super::space::Side;
use super::tree::{LARGE_BYTES, Tree};

/// Leaves of one row, by its key.
pub(super) type Leaves = BTreeMap<Vec<u8>, Address>;

/// What one pass does.
#[derive(Default)]
pub(super) struct Edit<'a> {
    /// The tree's rows with `from <= key < to` go.
    pub cut: Option<(&'a [u8], &'a [u8])>,
    pub changes: Changes,
    /// Further rows, each of which is a leaf on the disk already. They replace any of `changes`.
    pub leaves: Leaves,
    /// In order. The pages on the way to each of these keys are written afresh.
    pub touched: &'a [Vec<u8>],
    /// These pages are left out unread, with all below them. Each has its first key in `touched`.
    pub lost: &'a [Address],
}

struct Merge<'a> {
    tree: &'a mut Tree,
    edit: Edit<'a>,
    changes: Peekable<btree_map::IntoIter<Key, Option<Vec<u8>>>>,
    /// By height, the page that is being filled.
    drafts: Vec<Draft>,
}

#[derive(Default)]
struct Draft {
    bytes: Vec<u8>,
    entries: usize,
    /// The last key below it.
    last: Vec<u8>,
}

impl Tree {
    /// Applies `edit`. That survives a power loss only after the next checkpoint.
    pub fn merge(&mut self, mut edit: Edit<'_>) -> Result<(), DiskError> {
        edit.changes.extend(edit.leaves.keys().map(|key| (key[..].into(), None)));
        let (changes, root) =
            (std::mem::take(&mut edit.changes).into_iter().peekable(), self.root());
        let mut merge = Merge { tree: self, edit, changes, drafts: Vec::new() };
        if let Some(root) = root {
            merge.visit(&root, None)?;
        }
        merge.add_rows_before(None)?;
        self.header.root = merge.finish()?;
        Ok(())
    }
}

impl Merge<'_> {
    /// Passes over `child`, and any rows that belong in it before the key `next`.
    fn visit(&mut self, child: &Child<'_>, next: Option<&[u8]>) -> Result<(), DiskError> {
        let Edit { cut, touched, lost, .. } = self.edit;
        let (first, last) = (child.first, child.last);
        self.add_rows_before(Some(first))?;
        let following = touched.get(touched.partition_point(|key| &key[..] < first));
        let is_touched = following.is_some_and(|key| &key[..] <= last);
        if is_touched && lost.contains(&child.address) {
            return Ok(());
        }
        if cut.is_some_and(|(from, to)| from <= first && last < to) {
            return self.release_all(child);
        }
        // Rows that follow a full leaf start a new one, so a log's earlier runs are written once.
        let is_full = child.height == 0 && is_tight(child.address.bytes as usize);
        let is_changed = self.changes.peek().is_some_and(|(key, _)| {
            &key[..] <= last || (!is_full && next.is_none_or(|next| &key[..] < next))
        });
        if is_touched || is_changed || cut.is_some_and(|(from, to)| from <= last && first < to) {
            return self.rewrite(child, next);
        }
        self.keep(child, next)
    }

    fn keep(&mut self, child: &Child<'_>, next: Option<&[u8]>) -> Result<(), DiskError> {
        (0..child.height).try_for_each(|height| self.close(height))?;
        // Or each page that overflows would leave a nearly empty one behind.
        let draft_bytes = self.draft(child.height).bytes.len();
        if draft_bytes > 0 && draft_bytes + child.address.bytes as usize <= BLOCK_BYTES {
            return self.rewrite(child, next);
        }
        self.close(child.height)?;
        self.add_child(child)
    }

    fn rewrite(&mut self, child: &Child<'_>, next: Option<&[u8]>) -> Result<(), DiskError> {
        let page = self.tree.page(&child.address)?;
        self.tree.release(&child.address)?;
        if child.height > 0 {
            let children = page.children_near(&[], child.height).collect::<Result<Vec<_>, _>>()?;
            for (index, below) in children.iter().enumerate() {
                self.visit(below, children.get(index + 1).map(|next| next.first).or(next))?;
            }
            return Ok(());
        }
        for (key, value) in page.entries_near(&[]) {
            self.add_rows_before(Some(key))?;
            let is_changed = self.changes.peek().is_some_and(|(changed, _)| changed[..] == *key);
            if !is_changed && !self.edit.cut.is_some_and(|(from, to)| (from..to).contains(&key)) {
                self.add(0, key, key, value)?;
            }
        }
        Ok(())
    }

    fn release_all(&mut self, child: &Child<'_>) -> Result<(), DiskError> {
        if child.height > 0 {
            let page = self.tree.page(&child.address)?;
            page.children_near(&[], child.height)
                .try_for_each(|below| self.release_all(&below?))?;
        }
        self.tree.release(&child.address)
    }

    fn add_rows_before(&mut self, end: Option<&[u8]>) -> Result<(), DiskError> {
        let is_before = |(key, _): &(Key, _)| end.is_none_or(|end| &key[..] < end);
        while let Some((key, value)) = self.changes.next_if(is_before) {
            value.map_or(Ok(()), |value| self.add(0, &key, &key, &value))?;
            if let Some(address) = self.edit.leaves.remove(&key[..]) {
                self.close(0)?;
                self.add_child(&Child { first: &key, last: &key, address, height: 0 })?;
            }
        }
        Ok(())
    }

    fn add_child(&mut self, child: &Child<'_>) -> Result<(), DiskError> {
        self.add(child.height + 1, child.first, child.last, &child.value())
    }

    /// Adds an entry for the keys from `first` to `last`. A page takes as many blocks as it needs
    /// to waste little of them: five rows of 2.1 KiB share three.
    fn add(
        &mut self,
        height: u8,
        first: &[u8],
        last: &[u8],
        value: &[u8],
    ) -> Result<(), DiskError> {
        let Draft { bytes, entries, .. } = self.draft(height);
        let (held, added) = (bytes.len(), first.len() + value.len() + 4);
        let is_full = held + added > held.next_multiple_of(BLOCK_BYTES) && is_tight(held);
        // An inner page gets two children at least, so that the levels come to an end.
        if (is_full || added >= LARGE_BYTES) && *entries > usize::from(height > 0) {
            self.close(height)?;
        }
        let draft = self.draft(height);
        put_bytes(&mut draft.bytes, first);
        put_bytes(&mut draft.bytes, value);
        last.clone_into(&mut draft.last);
        draft.entries += 1;
        if added >= LARGE_BYTES { self.close(height) } else { Ok(()) }
    }

    /// Writes the draft of `height`, if it has any entry, and adds it to the one above.
    fn close(&mut self, height: u8) -> Result<(), DiskError> {
        let mut draft = std::mem::take(self.draft(height));
        if draft.entries > 0 {
            let address = self.tree.write(&mut draft.bytes, Side::of(&draft.last))?;
            let first = take_bytes(&mut &draft.bytes[..]).ok_or_else(malformed)?;
            self.add_child(&Child { first, last: &draft.last, address, height })?;
        }
        draft.bytes.clear();
        *self.draft(height) = Draft { entries: 0, ..draft };
        Ok(())
    }

    /// Closes the drafts from the bottom up, until one page is left, which is the root.
    fn finish(mut self) -> Result<Option<(Address, u8)>, DiskError> {
        let mut height = 0;
        loop {
            self.close(height)?;
            let above = &self.drafts[usize::from(height) + 1..];
            match (above.iter().map(|draft| draft.entries).sum(), above.first()) {
                (0, _) => return Ok(None),
                (1, Some(Draft { entries: 1, bytes, .. })) => {
                    let (first, value) = take_entry(&mut &bytes[..]).ok_or_else(malformed)?;
                    return Ok(Some((Child::decode(first, value, height)?.address, height)));
                }
                _ => height += 1,
            }
        }
    }

    fn draft(&mut self, height: u8) -> &mut Draft {
        let count = self.drafts.len().max(usize::from(height) + 1);
        self.drafts.resize_with(count, Draft::default);
        &mut self.drafts[usize::from(height)]
    }
}

/// Whether a page of `bytes` wastes at most an eighth of its blocks.
fn is_tight(bytes: usize) -> bool {
    bytes * 8 >= bytes.next_multiple_of(BLOCK_BYTES) * 7
}
