//! A bounded collection in which no removed device can crowd out another, though one was a thief's.

use std::collections::BTreeMap;

/// Items by device. Past its bound, the device with the most loses its last.
pub(in crate::node) struct Rationed<K, V> {
    items: BTreeMap<u32, BTreeMap<K, V>>,
    left: usize,
}

impl<K: Copy + Ord, V> Rationed<K, V> {
    pub fn new(items_max: usize) -> Self {
        Self { items: BTreeMap::new(), left: items_max }
    }

    pub fn insert(&mut self, device: u32, place: K, item: V) {
        if self.items.entry(device).or_default().insert(place, item).is_some() {
            return;
        }
        match self.left.checked_sub(1) {
            Some(left) => self.left = left,
            None => {
                // Of equals the earliest device loses, since its seats are the likeliest to be gone.
                self.items
                    .values_mut()
                    .rev()
                    .max_by_key(|items| items.len())
                    .map(BTreeMap::pop_last);
                self.items.retain(|_, items| !items.is_empty());
            }
        }
    }

    /// The place of an item of `device` that `is_wanted`.
    pub fn find(&self, device: u32, is_wanted: impl Fn(&V) -> bool) -> Option<K> {
        self.items.get(&device)?.iter().find(|(_, item)| is_wanted(item)).map(|(place, _)| *place)
    }

    /// Each device's items, in order.
    pub fn into_values(self) -> impl Iterator<Item = (u32, V)> {
        let of = |(device, items): (u32, BTreeMap<K, V>)| {
            items.into_values().map(move |it| (device, it))
        };
        self.items.into_iter().flat_map(of)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_costs_only_its_own_device_its_latest_items() {
        let mut rationed = Rationed::new(4);
        (0..100).rev().for_each(|place| rationed.insert(1, place, place));
        (0..2).for_each(|place| rationed.insert(2, place, place));
        assert_eq!(Vec::from_iter(rationed.into_values()), [(1, 0), (1, 1), (2, 0), (2, 1)]);
    }

    #[test]
    #[should_panic(expected = "crowded out")]
    fn known_issue_a_thousand_removed_devices_crowd_out_no_note_of_another() {
        let mut notes = Rationed::new(crate::limits::WARD_NOTES_MAX);
        (0..2).for_each(|place| notes.insert(0, place, place));
        (1..crate::limits::WARD_NOTES_MAX as u32).for_each(|device| notes.insert(device, 0, 0));
        assert!(notes.into_values().any(|it| it == (0, 1)), "crowded out");
    }
}
