//! A value as its difference from an earlier one, for the logs of the store, the vault and the depot.
//!
//! A patch is a list of steps. Each has bytes to add, and then the length of a stretch to copy from
//! the earlier value and how far that lies from where the last stretch would have gone on.

use std::ops::Range;

/// A shorter stretch saves nothing.
const STRETCH_BYTES_MIN: usize = 5;
/// After this many new bytes in a row, the rest is taken to be new too, as ciphertext is.
const SEARCH_BYTES_MAX: usize = 192;
/// Longer values are runs or pages, which seldom resemble the last.
const VALUE_BYTES_MAX: usize = 16 << 10;

/// A patch from `old` to `new`, if one is found that is shorter than `new`. It looks only for
/// bytes that stayed in place, or moved as they do when a number grows or an item comes or goes.
pub fn make(old: &[u8], new: &[u8]) -> Option<Vec<u8>> {
    let mut patch = Vec::new();
    make_into(&mut patch, old, new).then_some(patch)
}

/// The same in place of what `patch` holds. Says whether it found one.
pub fn make_into(patch: &mut Vec<u8>, old: &[u8], new: &[u8]) -> bool {
    if new.len() > VALUE_BYTES_MAX {
        return false;
    }
    patch.clear();
    patch.reserve(new.len().min(SEARCH_BYTES_MAX));
    let last_shift = old.len().cast_signed() - new.len().cast_signed();
    let (mut done, mut shift) = (0, 0);
    while done < new.len() {
        let shifts = [shift, shift - 1, shift + 1, shift - 2, last_shift];
        let (mut at, mut found) = (new.len().min(done + SEARCH_BYTES_MAX), None);
        for shift in shifts {
            if let Some(start) = first_stretch(old, new, done..at, shift) {
                (at, found) = (start, Some(shift));
            }
        }
        let (at, bytes, next) = found.map_or((new.len(), 0, shift), |next| {
            (at, common_bytes(&old[at.wrapping_add_signed(next)..], &new[at..]), next)
        });
        put_bytes(patch, &new[done..at]);
        put_number(patch, bytes);
        put_number(patch, (next - shift).unsigned_abs() * 2 + usize::from(next < shift));
        (done, shift) = (at + bytes, next);
    }
    patch.len() < new.len()
}

/// The first of `starts` from which `new` has a stretch that lies `shift` further on in `old`.
fn first_stretch(old: &[u8], new: &[u8], starts: Range<usize>, shift: isize) -> Option<usize> {
    let mut at = starts.start.max(shift.min(0).unsigned_abs());
    while at < starts.end {
        let old: &[u8; STRETCH_BYTES_MIN] =
            old.get(at.wrapping_add_signed(shift)..)?.first_chunk()?;
        let new: &[u8; STRETCH_BYTES_MIN] = new[at..].first_chunk()?;
        // No stretch includes a byte that differs, so the last one lets most of a signature be stepped over.
        match (0..STRETCH_BYTES_MIN).rfind(|index| old[*index] != new[*index]) {
            Some(index) => at += index + 1,
            None => return Some(at),
        }
    }
    None
}

/// `None` if the patch was not made for `old`.
pub fn apply(old: &[u8], patch: &[u8]) -> Option<Vec<u8>> {
    let mut new = Vec::new();
    apply_into(&mut new, old, patch).map(|()| new)
}

/// The same in place of what `new` holds.
pub fn apply_into(new: &mut Vec<u8>, old: &[u8], mut patch: &[u8]) -> Option<()> {
    new.clear();
    new.reserve(old.len() + patch.len());
    let mut shift = 0_isize;
    while !patch.is_empty() {
        new.extend_from_slice(take_bytes(&mut patch)?);
        let (bytes, moved) = (take_number(&mut patch)?, take_number(&mut patch)?);
        shift =
            shift.checked_add((moved / 2).cast_signed() * if moved % 2 == 1 { -1 } else { 1 })?;
        if bytes > 0 {
            new.extend_from_slice(old.get(new.len().checked_add_signed(shift)?..)?.get(..bytes)?);
        }
    }
    Some(())
}

/// How many bytes both start with.
pub fn common_bytes(one: &[u8], other: &[u8]) -> usize {
    let words = one.as_chunks::<8>().0.iter().zip(other.as_chunks::<8>().0);
    let start = 8 * words.take_while(|(one, other)| one == other).count();
    start + one[start..].iter().zip(&other[start..]).take_while(|(one, other)| one == other).count()
}

/// Appends `number` as a varint.
#[inline]
pub fn put_number(buffer: &mut Vec<u8>, mut number: usize) {
    while number >= 0x80 {
        buffer.push(number as u8 | 0x80);
        number >>= 7;
    }
    buffer.push(number as u8);
}

/// Appends `bytes` after their length.
#[inline]
pub fn put_bytes(buffer: &mut Vec<u8>, bytes: &[u8]) {
    put_number(buffer, bytes.len());
    buffer.extend_from_slice(bytes);
}

/// Takes what [`put_number`] wrote.
#[inline]
pub fn take_number(rest: &mut &[u8]) -> Option<usize> {
    if let [number @ ..0x80, after @ ..] = *rest {
        *rest = after;
        return Some((*number).into());
    }
    let number;
    (number, *rest) = postcard::take_from_bytes(rest).ok()?;
    Some(number)
}

/// Takes what [`put_bytes`] wrote.
#[inline]
pub fn take_bytes<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = take_number(rest)?;
    rest.split_off(..length)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_few_edits_make_a_short_patch_that_gives_the_new_value(
            old in prop::collection::vec(any::<u8>(), 600..2000),
            edits in prop::collection::vec((0..140_usize, 0..3_usize), 4),
            item_bytes in 0..60_usize,
        ) {
            let mut new = old.clone();
            new.splice(590..590, vec![7; item_bytes]);
            for (index, (at, bytes)) in edits.into_iter().enumerate().rev() {
                new.splice(index * 147 + at..=index * 147 + at, vec![9; bytes]);
            }
            let patch = make(&old, &new).unwrap();
            prop_assert!(patch.len() < 70 + item_bytes, "{} bytes", patch.len());
            prop_assert_eq!(apply(&old, &patch), Some(new));
        }

        #[test]
        fn any_patch_is_exact(old in "[ab]{0,80}", new in "[ab]{0,80}") {
            if let Some(patch) = make(old.as_bytes(), new.as_bytes()) {
                prop_assert_eq!(apply(old.as_bytes(), &patch), Some(new.into_bytes()));
            }
        }
    }
}
