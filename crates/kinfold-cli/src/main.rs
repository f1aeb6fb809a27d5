//! The `kinfold` program.

#[global_allocator]
static ALLOCATOR: kinfold_cli::Allocator = kinfold_cli::Allocator;

fn main() -> std::process::ExitCode {
    kinfold_cli::main()
}
