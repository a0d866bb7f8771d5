//! Compiles the schema in pure Rust, so that nobody has to install `protoc`.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    prost_build::Config::new()
        .boxed("Notice.talk")
        .enum_attribute("Failure", "#[derive(serde::Serialize, serde::Deserialize)]")
        .compile_fds(protox::compile(["meridian.proto"], ["proto"])?)?;
    Ok(())
}
