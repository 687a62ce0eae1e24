//! Compiles the protocol between replicas. `protox` stands in for `protoc`, which a fresh machine
//! does not have.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let files = protox::compile(["peer.proto"], ["proto"])?;
    let config =
        tonic_prost_build::configure().bytes(".").codec_path("crate::consensus::codec::Bounded");
    Ok(config.compile_fds(files)?)
}
