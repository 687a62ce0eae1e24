//! Compiles the .proto files in Rust, so that building needs no `protoc`.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let files = protox::compile(["tollgate/v1/judge.proto", "tollgate/v1/sale.proto"], ["proto"])?;
    let config = tonic_prost_build::configure().bytes(".");
    let config = config.extern_path(".tollgate.v1.Bulletin", "crate::encoded::EncodedBulletin");
    Ok(config.compile_fds(files)?)
}
