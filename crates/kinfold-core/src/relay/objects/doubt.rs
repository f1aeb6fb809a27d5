//! What repeated failures to read one object say of it, while the bucket's other reads work.
//!
//! No failure shows a loss, be it an error, an answer that breaks off, or none. But the saves in an object that never
//! reads again would stay pending for good, so in the end members are asked for a second copy. The object is tried all
//! the while, and that request ends once it reads.

/// Failures count once in this long, so neither a burst of tries nor an outage brings the request nearer.
const FAILURE_SPACING_MS: u64 = 2 * 60_000;
/// So members are asked after a quarter of an hour at the earliest.
const FAILURES_MAX: u8 = 9;
/// A server that ends one object early this often, seconds apart, and gives others whole, has shown what it holds.
const SHORT_READS_MAX: u8 = 3;

#[derive(Clone, Copy, Default)]
pub(super) struct Doubt {
    failures: u8,
    next_ms: u64,
    short_reads: u8,
}

impl Doubt {
    pub fn note(&mut self, now_ms: u64) {
        if now_ms >= self.next_ms {
            (self.failures, self.next_ms) = (self.failures + 1, now_ms + FAILURE_SPACING_MS);
        }
    }

    pub fn note_short(&mut self) {
        self.short_reads += 1;
    }

    /// Whether no haul has failed to read it yet.
    pub fn is_new(&self) -> bool {
        self.failures == 0
    }

    /// Whether members are to be asked for the object's bodies.
    pub fn needs_copy(&self) -> bool {
        self.failures >= FAILURES_MAX || self.short_reads >= SHORT_READS_MAX
    }
}
