//! The shipped binary.

fn main() -> std::process::ExitCode {
    tollgate::main::<tollgate::Forwarded>()
}
