//! The `kinfold` program.

/// A relay's buffers come and go on many threads, where the system's allocator took a sixth of its time.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> std::process::ExitCode {
    kinfold_cli::main()
}
