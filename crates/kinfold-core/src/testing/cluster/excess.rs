//! What a relay holds past its reserve because its twins have brought it.

/// It grows only with a twin's frame, and ends with the bytes that it stands for.
#[derive(Default)]
pub struct Excess {
    bytes: u64,
    most_bytes: u64,
}

impl Excess {
    /// How much it is now.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// A twin's frame has added these bytes past the reserve.
    pub(super) fn add(&mut self, bytes: u64) {
        self.bytes += bytes;
        self.most_bytes = self.most_bytes.max(self.bytes);
    }

    /// The relay now holds only `past_bytes` past its reserve.
    pub(super) fn lower(&mut self, past_bytes: u64) {
        self.bytes = self.bytes.min(past_bytes);
    }

    /// The relay starts with that many. A crash or an old disk may have brought back an excess that had gone.
    pub(super) fn restart(&mut self, past_bytes: u64) {
        self.bytes = self.most_bytes.min(past_bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_excess_ends_with_its_bytes_and_only_a_twin_or_an_old_disk_brings_it_back() {
        let mut excess = Excess::default();
        let steps = [
            (Excess::restart as fn(&mut Excess, u64), 50, 0),
            (Excess::add, 90, 90),
            (Excess::lower, 30, 30),
            (Excess::lower, 90, 30),
            (Excess::restart, 0, 0),
            (Excess::lower, 90, 0),
            (Excess::add, 10, 10),
            (Excess::restart, 70, 70),
            (Excess::restart, 200, 90),
        ];
        for (index, (step, bytes, expected)) in steps.into_iter().enumerate() {
            step(&mut excess, bytes);
            assert_eq!(excess.bytes(), expected, "step {index}");
        }
    }
}
