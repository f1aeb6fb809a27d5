//! The `kinfold` program.

fn main() -> std::process::ExitCode {
    kinfold_cli::main()
}
