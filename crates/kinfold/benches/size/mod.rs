//! `cargo bench` runs a benchmark in full. `cargo test --bench NAME` only shows that it still works.

/// A build with debug assertions measures nothing, so it takes the brief size.
pub const fn size<T: Copy>(full: T, brief: T) -> T {
    if cfg!(debug_assertions) { brief } else { full }
}
