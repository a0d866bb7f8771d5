//! Compiles the library that the bench preloads, so that the `meridian` program can carry it.
//! Cargo has no stable way to depend on another package's shared library.

use std::{env, process::Command};

fn main() {
    println!("cargo::rerun-if-changed=../preload/src");
    let variable = |name| env::var(name).expect("cargo sets it");
    let mut rustc = Command::new(variable("RUSTC"));
    rustc.args(["../preload/src/lib.rs", "--crate-type=cdylib", "--edition=2024"]);
    rustc.args(["-Copt-level=2", "-Clto", "-Cpanic=abort", "-Cstrip=symbols"]);
    rustc.args(["--target", &variable("TARGET"), "-o", &(variable("OUT_DIR") + "/preload.so")]);
    assert!(rustc.status().is_ok_and(|status| status.success()), "can't compile proof/preload");
}
