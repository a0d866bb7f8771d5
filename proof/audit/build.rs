//! Generates the messages from the public schema, as any client's author would.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=../../crates/protocol/proto/meridian.proto");
    let schema = protox::compile(["meridian.proto"], ["../../crates/protocol/proto"])?;
    Ok(prost_build::Config::new().bytes(["."]).compile_fds(schema)?)
}
