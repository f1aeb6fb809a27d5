//! What repeated failures to read one object say of it, while the bucket's other reads work.
//!
//! An error shows no loss. But the saves in an object that never reads again would stay pending for good, so in the
//! end members are asked for a second copy. The object is tried all the while, and that request ends once it reads.

use super::Miss;

/// A server that ends the object early this often, seconds apart, gives bytes that do not have its hash.
const SHORT_READS_MAX: u8 = 3;
/// Other errors count once in this long, so neither a burst of tries nor an outage brings the request nearer.
const ERROR_SPACING_MS: u64 = 2 * 60_000;
/// So members are asked after a quarter of an hour at the earliest.
const ERRORS_MAX: u8 = 9;

#[derive(Clone, Copy, Default)]
pub(super) struct Doubt {
    short_reads: u8,
    errors: u8,
    next_error_ms: u64,
}

impl Doubt {
    pub fn note(&mut self, miss: Miss, now_ms: u64) {
        if miss == Miss::Short {
            self.short_reads += 1;
        } else if now_ms >= self.next_error_ms {
            (self.errors, self.next_error_ms) = (self.errors + 1, now_ms + ERROR_SPACING_MS);
        }
    }

    /// Whether no haul has failed to read it yet.
    pub fn is_new(&self) -> bool {
        (self.short_reads, self.errors) == (0, 0)
    }

    /// Whether members are to be asked for the object's bodies.
    pub fn needs_copy(&self) -> bool {
        self.short_reads >= SHORT_READS_MAX || self.errors >= ERRORS_MAX
    }
}
